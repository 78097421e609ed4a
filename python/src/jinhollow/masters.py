"""Reads and writes the weights where an optimizer keeps them more precisely than the parameters do."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from typing import Any

import torch
from torch.optim import ASGD, Optimizer
from torch.utils.hooks import RemovableHandle

from jinhollow.copies import HostFile
from jinhollow.errors import UnsupportedError
from jinhollow.fragments import Piece
from jinhollow.tensors import Tensors, get_local_shard, is_finite, is_plain, locate_shard, select_partition
from jinhollow.zero import DeepSpeedMasters, is_deepspeed_optimizer, is_gathered

MasterLookup = Callable[[torch.Tensor], torch.Tensor | None]
"""Returns the optimizer's copy of a parameter, if it has one."""
MASTER_WEIGHTS_ADVICE = "pass master_weights, a function that returns the optimizer's copy of a parameter"
_COMPARED_ELEMENTS = 1024


def is_builtin(optimizer: object) -> bool:
    """Report whether `optimizer` is one of PyTorch's, which step from the parameters themselves."""
    return type(optimizer).__module__.startswith("torch.optim")


class MasterWeights:
    """The copies that `optimizers` keep of the `parameters`. A copy with a wider dtype is a master weight.

    Without `lookup`, they are the tensors of an optimizer that equal a parameter exactly, after rounding to its dtype.
    """

    def __init__(self, parameters: Tensors, optimizers: Sequence[Any], lookup: MasterLookup | None) -> None:
        self._parameters, self._lookup = parameters, lookup
        self._deepspeed = [DeepSpeedMasters(other) for other in optimizers if is_deepspeed_optimizer(other)]
        partitions = {parameter: box for masters in self._deepspeed for parameter, box in masters.partitions.items()}
        self.partitions = {key: partitions[one] for key, one in parameters.items() if one in partitions}
        """The elements whose copies this rank has, for each parameter of which it has further elements."""
        self._are_declared = bool(lookup or self._deepspeed)
        candidates = [other for other in optimizers if not is_builtin(other) or isinstance(other, ASGD)]
        self._candidates = [] if self._are_declared else candidates
        self._state_keys: list[tuple[Optimizer, str]] = []
        self._unexamined: dict[Optimizer, Tensors] = {}  # with the samples of the state from before its next step
        self._reloaded: list[Optimizer] = [other for other in self._candidates if vars(other).get("state")]
        self._offloaded: Tensors = {}  # By key, the tensor that the optimizer steps instead of the parameter.
        self._unedited: Tensors = {}  # By key, the shards from before an edit that cannot be computed from a copy.
        for optimizer in self._candidates:
            if "state" in vars(optimizer):
                self._record_state(optimizer)
        for masters in self._deepspeed:
            self._check_addresses(masters)

    @property
    def may_exist(self) -> bool:
        """Whether a parameter has a copy, or may get one in a step."""
        return bool(self._are_declared or self._offloaded or self._state_keys or self._unexamined)

    def register_hooks(self) -> list[RemovableHandle]:
        # A subclass may restore its master weights after this hook, to keep their dtype.
        owners = [other for other in self._candidates if "_optimizer_load_state_dict_post_hooks" in vars(other)]
        return [optimizer.register_load_state_dict_post_hook(self._reloaded.append) for optimizer in owners]

    def replace_loaded_copies(self) -> None:
        """Call it before a step. A copy from an optimizer's checkpoint may be that of other weights."""
        while self._reloaded:
            self._record_state(self._reloaded.pop())
            self.accept_edits()

    def pair_offloaded(self, stepped_tensors: Sequence[torch.Tensor]) -> None:
        """Pair each of `stepped_tensors` that is no parameter with the next equal parameter that is not stepped."""
        stepped_ids, parameter_ids = set(map(id, stepped_tensors)), set(map(id, self._parameters.values()))
        unpaired = {key: tensor for key, tensor in self._parameters.items() if id(tensor) not in stepped_ids}
        for master in stepped_tensors if self._candidates else []:
            keys = (key for key, tensor in unpaired.items() if tensor.requires_grad and _is_copy(master, tensor))
            if id(master) not in parameter_ids and (key := next(keys, None)):
                self._offloaded[key] = master
                del unpaired[key]

    def remove_masters(self, stepped_tensors: Sequence[torch.Tensor], model: torch.nn.Module) -> list[torch.Tensor]:
        """Return `stepped_tensors` without the master weights. Declared ones may be parts of any other tensor."""
        if self._are_declared:
            parameter_ids = set(map(id, model.parameters()))
            return [tensor for tensor in stepped_tensors if id(tensor) in parameter_ids]
        master_ids = set(map(id, self._offloaded.values()))
        return [tensor for tensor in stepped_tensors if id(tensor) not in master_ids]

    def list_keys_with_copies(self, stepped_tensors: Sequence[torch.Tensor]) -> set[str]:
        """Return the parameters of which this rank has a copy, or may get one because it steps them."""
        stepped_ids = set(map(id, stepped_tensors)) if self.may_exist else set()
        return {key for key, one in self._parameters.items() if id(one) in stepped_ids or self._list_copies(key)}

    def check_offloaded(self) -> None:
        """Call this after a step. Parameters with equal initial values may have been paired in another order."""
        for key, master in self._offloaded.items():
            if is_finite(master) and not _is_copy(master, self._parameters[key]):
                raise UnsupportedError(f"cannot find the optimizer's copy of tensor {key!r}; {MASTER_WEIGHTS_ADVICE}")

    def examine_state(self) -> bool:
        """Find the copies in the state of each optimizer that has stepped. The parameters must be those of a step.

        Return whether a copy is older than that step. The step has then started from a checkpoint's weights.
        """
        is_stale = False
        for optimizer, earlier in list(self._unexamined.items()):
            samples = self._sample_state(optimizer)
            is_unchanged = all(name in samples and values.equal(samples[name][2]) for name, values in earlier.items())
            if not optimizer.state or (earlier and is_unchanged):
                continue
            if not all(weights.isfinite().all() for _, weights, _ in samples.values()):
                continue
            for name, (key, weights, values) in samples.items():
                if weights.any() and torch.equal(weights, values):
                    self._state_keys.append((optimizer, name))
                    is_stale |= name in earlier
                elif _is_similar(weights, values):
                    raise UnsupportedError(
                        f"the optimizer's state {name!r} of tensor {key!r} holds weights, which would pull it "
                        f"away from each certified model; {MASTER_WEIGHTS_ADVICE}, or None to leave the state as it is"
                    )
            del self._unexamined[optimizer]
        return is_stale

    def find_master(self, piece: Piece) -> torch.Tensor | None:
        """Return the master weights of the shard of `piece`."""
        return next(
            (copy for copy in self._list_piece_copies(piece) if copy.itemsize > piece.spec.dtype.itemsize), None
        )

    def read_piece(self, piece: Piece, shard: torch.Tensor) -> torch.Tensor:
        """Like Piece.read_shard, but with the digits that only the master weights have."""
        values = piece.read_shard(shard)
        if not piece.spec.has_master or (master := self.find_master(piece)) is None:
            return values
        values, exact = values.float(), piece.read_shard(master).to(values.device, torch.float32)
        # A declared copy that is further from the parameter than a rounding is another iterate, such as an average.
        limits = torch.finfo(piece.spec.dtype)
        return exact.where((exact - values).abs_() <= values.abs().add_(limits.tiny).mul_(limits.eps), values)

    def write_piece(self, piece: Piece, shard: torch.Tensor, values: torch.Tensor, *, is_temporary: bool) -> None:
        """Write the parameter and its copies. With `is_temporary`, it returns to its values before the next step."""
        piece.write_shard(shard, values)
        for copy in self._list_piece_copies(piece) if self._lookup or not is_temporary else []:
            piece.write_shard(copy, values)

    def drop_caches(self, model: torch.nn.Module) -> None:
        """Call it after a write of any parameter."""
        for masters in self._deepspeed:
            masters.drop_caches(model.parameters())

    def begin_edit(self) -> None:
        for key, parameter in self._parameters.items() if self._deepspeed else []:
            if is_gathered(parameter):
                raise UnsupportedError(
                    f"edit_weights() is inside GatheredParameters, which would write tensor {key!r} to its shards only "
                    "after the edit has ended; use `with lab.edit_weights(), GatheredParameters(...):`"
                )
        for key in self._parameters if self._lookup else []:
            shard = self._get_shard(key)
            if not all(_is_copy(copy, shard) for copy in self._list_copies(key)):
                self._unedited[key] = shard.clone()

    def accept_edits(self) -> None:
        """Copy the elements of the parameters that have changed outside a step. All others keep their digits."""
        unedited, self._unedited = self._unedited, {}
        for key in self._parameters if self.may_exist else []:
            for copy in self._list_copies(key):
                values = self._get_shard(key).reshape(copy.shape).to(copy.device)
                earlier = unedited.get(key, copy).reshape(copy.shape).to(values)
                copy.copy_(copy.where(earlier == values, values))

    def save_pieces(self, pieces: Iterable[Piece]) -> Callable[[], None]:
        """Return a function that restores the copies of `pieces` after temporary writes."""
        file, saved, offset = HostFile(), list[tuple[Piece, torch.Tensor]](), 0
        for piece in pieces if self._lookup else []:
            for copy in self._list_piece_copies(piece):
                stored = replace(piece, spec=piece.spec._replace(dtype=copy.dtype), offset=offset)
                file.write_piece(stored, stored.read_shard(copy))
                saved.append((stored, copy))
                offset = stored.byte_range.stop

        def restore_pieces() -> None:
            for piece, copy in saved:
                piece.write_shard(copy, file.read_piece(piece, copy.device))

        return restore_pieces

    def _check_addresses(self, masters: DeepSpeedMasters) -> None:
        """Raise UnsupportedError unless each master weight equals its parameter after rounding."""

        def is_mismatched(key: str) -> bool:
            if (master := masters.find_master(self._parameters[key])) is None:
                return False
            values = self._get_shard(key).flatten()
            rounded = master.detach().flatten().to(values)
            return rounded.shape != values.shape or not torch.allclose(rounded, values, 0, 0, equal_nan=True)

        if any(map(is_mismatched, self._parameters)):
            masters.refresh_masters()  # The program may have loaded other weights since deepspeed.initialize.
            if key := next(filter(is_mismatched, self._parameters), None):
                raise UnsupportedError(
                    f"cannot locate DeepSpeed's master weights of tensor {key!r}: those at its position differ from "
                    "it, so this version or configuration of DeepSpeed has an unknown layout"
                )

    def _get_shard(self, key: str) -> torch.Tensor:
        shard = locate_shard(self._parameters[key])[0]
        return select_partition(shard, self.partitions[key]) if key in self.partitions else shard

    def _list_piece_copies(self, piece: Piece) -> list[torch.Tensor]:
        if not self.may_exist or piece.key not in self._parameters:
            return []
        if (partition := self.partitions.get(piece.key)) is None:
            return self._list_copies(piece.key)
        start = piece.box.offsets[0] - partition.offsets[0]
        copies = self._list_copies(piece.key) if 0 <= start < partition.size[0] else []
        return [select_partition(copy, piece.box._replace(offsets=(start,))) for copy in copies]

    def _list_copies(self, key: str) -> list[torch.Tensor]:
        parameter = self._parameters[key]
        copies = [masters.find_master(parameter) for masters in self._deepspeed]
        copies.append(self._lookup(parameter) if self._lookup else self._offloaded.get(key))
        copies += [optimizer.state.get(parameter, {}).get(name) for optimizer, name in self._state_keys]
        return [get_local_shard(copy).detach() for copy in copies if copy is not None]

    def _record_state(self, optimizer: Optimizer) -> None:
        """Find the copies that resemble the parameters. Only a step can reveal those of very different weights."""
        self._unexamined[optimizer] = {}
        for name, (_, weights, values) in self._sample_state(optimizer).items():
            if _is_similar(weights, values):
                self._state_keys.append((optimizer, name))
            else:
                self._unexamined[optimizer][name] = values

    def _sample_state(self, optimizer: Optimizer) -> dict[str, tuple[str, torch.Tensor, torch.Tensor]]:
        """For each name in the state that may be a copy, return a key and samples of the parameters and the state."""
        samples: dict[str, list[tuple[str, torch.Tensor, torch.Tensor]]] = {}
        for key, parameter in self._parameters.items():
            shard, state = get_local_shard(parameter).detach(), optimizer.state.get(parameter)
            for name, value in state.items() if isinstance(state, dict) else []:
                copy, is_known = get_local_shard(value), name == "step" or (optimizer, name) in self._state_keys
                if is_plain(copy) and copy.is_floating_point() and copy.numel() == shard.numel() and not is_known:
                    weights, values = (one.detach().flatten()[:_COMPARED_ELEMENTS].cpu() for one in (shard, copy))
                    samples.setdefault(name, []).append((key, weights.float(), values.to(weights.dtype).float()))
        columns = {name: list(zip(*entries, strict=True)) for name, entries in samples.items()}
        return {
            name: (keys[0], torch.cat(weights), torch.cat(values)) for name, (keys, weights, values) in columns.items()
        }


def _is_similar(weights: torch.Tensor, values: torch.Tensor) -> bool:
    return bool(2 * weights.dist(values) < weights.norm())


def _is_copy(master: torch.Tensor, parameter: torch.Tensor) -> bool:
    values, shard = get_local_shard(master), get_local_shard(parameter)
    return values.shape == shard.shape and torch.equal(values.to(shard.device, shard.dtype), shard)
