"""Copies loaded weights to the master weights from which an optimizer steps."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from typing import Any

import torch
from torch.optim import ASGD, Optimizer

from jinhollow.copies import HostFile
from jinhollow.errors import UnsupportedError
from jinhollow.fragments import Piece
from jinhollow.tensors import Tensors, get_local_shard, is_finite, is_plain

MasterLookup = Callable[[torch.Tensor], torch.Tensor | None]
"""Returns the optimizer's copy of a parameter, if it has one."""
MASTER_WEIGHTS_ADVICE = "pass master_weights, a function that returns the optimizer's copy of a parameter"
_COMPARED_ELEMENTS = 1024


def is_builtin(optimizer: object) -> bool:
    """Report whether `optimizer` is one of PyTorch's, which step from the parameters themselves."""
    return type(optimizer).__module__.startswith("torch.optim")


class MasterWeights:
    """The copies that `optimizers` keep of the trained `parameters`.

    Without `lookup`, they are the tensors of an optimizer that equal a parameter exactly, after rounding to its dtype.
    """

    def __init__(self, parameters: Tensors, optimizers: Sequence[Any], lookup: MasterLookup | None) -> None:
        self._parameters, self._lookup = parameters, lookup
        self._deepspeed_optimizers = [other for other in optimizers if hasattr(type(other), "refresh_fp32_params")]
        self._are_declared = bool(lookup or self._deepspeed_optimizers)
        candidates = [other for other in optimizers if not is_builtin(other) or isinstance(other, ASGD)]
        self._unexamined = [] if self._are_declared else candidates
        self._state_keys: list[tuple[Optimizer, str]] = []
        self._offloaded: Tensors = {}  # By key, the tensor that the optimizer steps instead of the parameter.

    def pair_offloaded(self, stepped_tensors: Sequence[torch.Tensor]) -> None:
        """Pair each of `stepped_tensors` that is no parameter with the next equal parameter that is not stepped."""
        stepped_ids, parameter_ids = set(map(id, stepped_tensors)), set(map(id, self._parameters.values()))
        unpaired = {key: tensor for key, tensor in self._parameters.items() if id(tensor) not in stepped_ids}
        for master in stepped_tensors if self._unexamined else []:
            keys = (key for key, tensor in unpaired.items() if tensor.requires_grad and _is_copy(master, tensor))
            if id(master) not in parameter_ids and (key := next(keys, None)):
                self._offloaded[key] = master
                del unpaired[key]

    def remove_masters(self, stepped_tensors: Sequence[torch.Tensor], model: torch.nn.Module) -> list[torch.Tensor]:
        """Return `stepped_tensors` without the master weights. Declared ones may be parts of any other tensor."""
        parameter_ids, master_ids = set(map(id, model.parameters())), set(map(id, self._offloaded.values()))
        others = [tensor for tensor in stepped_tensors if id(tensor) not in master_ids]
        return [tensor for tensor in others if id(tensor) in parameter_ids or not self._are_declared]

    def check_offloaded(self) -> None:
        """Call this after a step. Parameters with equal initial values may have been paired in another order."""
        for key, master in self._offloaded.items():
            if is_finite(master) and not _is_copy(master, self._parameters[key]):
                raise UnsupportedError(f"cannot find the optimizer's copy of tensor {key!r}; {MASTER_WEIGHTS_ADVICE}")

    def examine_state(self) -> None:
        """Find the master weights in each optimizer's state, once that exists. The parameters must be those of a step."""
        for optimizer in [other for other in self._unexamined if vars(other).get("state")]:
            samples: dict[str, list[tuple[str, torch.Tensor, torch.Tensor]]] = {}
            for key, parameter in self._parameters.items():
                shard = get_local_shard(parameter).detach()
                state = optimizer.state.get(parameter)
                for name, value in state.items() if isinstance(state, dict) else []:
                    copy = get_local_shard(value)
                    if is_plain(copy) and copy.is_floating_point() and copy.numel() == shard.numel() and name != "step":
                        weights, values = (one.detach().flatten()[:_COMPARED_ELEMENTS].cpu() for one in (shard, copy))
                        samples.setdefault(name, []).append((key, weights.float(), values.to(weights.dtype).float()))
            for name, entries in samples.items():
                keys, *columns = zip(*entries, strict=True)
                weights, values = map(torch.cat, columns)
                if not weights.isfinite().all():
                    return
                if weights.any() and torch.equal(weights, values):
                    self._state_keys.append((optimizer, name))
                elif 2 * weights.dist(values) < weights.norm():
                    raise UnsupportedError(
                        f"the optimizer's state {name!r} of tensor {keys[0]!r} holds weights, which would pull it "
                        f"away from each certified model; {MASTER_WEIGHTS_ADVICE}, or None to leave the state as it is"
                    )
            self._unexamined.remove(optimizer)

    @torch.no_grad()
    def copy_pieces(self, pieces: Iterable[Piece], *, is_temporary: bool = False) -> None:
        """Copy some of this rank's pieces. The others keep the digits that their parameters lack.

        With `is_temporary`, the parameters return to their values before the next step.
        """
        for optimizer in self._deepspeed_optimizers:
            if not is_temporary:
                optimizer.refresh_fp32_params()
            if hasattr(optimizer, "empty_partition_cache"):  # Stage 3 keeps gathered copies of small parameters.
                optimizer.empty_partition_cache()
        if not (self._lookup or ((self._offloaded or self._state_keys) and not is_temporary)):
            return
        for piece in pieces:
            if (parameter := self._parameters.get(piece.key)) is not None:
                masters = [optimizer.state.get(parameter, {}).get(name) for optimizer, name in self._state_keys]
                for master in [self._lookup(parameter) if self._lookup else self._offloaded.get(piece.key), *masters]:
                    if master is not None:
                        piece.write_shard(get_local_shard(master), piece.read_shard(get_local_shard(parameter)))

    @torch.no_grad()
    def save_pieces(self, pieces: Iterable[Piece]) -> Callable[[], None]:
        """Return a function that restores the master weights of `pieces` after a temporary copy_pieces."""
        file, saved, offset = HostFile(), list[tuple[Piece, torch.Tensor]](), 0
        for piece in pieces:
            parameter = self._parameters.get(piece.key)
            if self._lookup and parameter is not None and (master := self._lookup(parameter)) is not None:
                stored, shard = (
                    replace(piece, spec=piece.spec._replace(dtype=master.dtype), offset=offset),
                    get_local_shard(master),
                )
                file.write_piece(stored, stored.read_shard(shard.detach()))
                saved.append((stored, shard))
                offset = stored.byte_range.stop

        @torch.no_grad()
        def restore_pieces() -> None:
            for piece, shard in saved:
                piece.write_shard(shard, file.read_piece(piece, shard.device))

        return restore_pieces


def _is_copy(master: torch.Tensor, parameter: torch.Tensor) -> bool:
    values, shard = get_local_shard(master), get_local_shard(parameter)
    return values.shape == shard.shape and torch.equal(values.to(shard.device, shard.dtype), shard)
