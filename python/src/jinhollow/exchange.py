"""Moves values between a module and the host copies of the certified weights and of the snapshot."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

import torch
from torch import nn
from torch.utils.hooks import RemovableHandle

from jinhollow.backup import WeightBackup
from jinhollow.errors import ApiError, ModelMismatchError, UnsupportedError
from jinhollow.evaluation import enter_evaluation_mode, find_rescaling_modules, undo_rescaling
from jinhollow.local import LocalParameters
from jinhollow.monitor import WeightMonitor, WeightSample, is_plain
from jinhollow.names import Shapes
from jinhollow.optimizers import Optimizers
from jinhollow.recipe import PoolerGuard, check_recipe
from jinhollow.replicas import Replicas
from jinhollow.reporter import logger
from jinhollow.tensors import (
    BufferBackup,
    Tensors,
    compute_checksums,
    find_unique_references,
    get_local_shard,
    is_finite,
    is_sharded,
    supports_arithmetic,
)
from jinhollow.waiter import NodeWaiter
from jinhollow.weights import TRAINED, ModelBinding

_COMPARED_ELEMENTS = 256
_Result = TypeVar("_Result")


@dataclass(frozen=True)
class Load:
    """One write of the shared tensors. With neither `origin` nor `backup`, they keep their values or get `base`."""

    base: Tensors
    is_certified: bool
    """Whether the tensors get exactly `base`."""
    origin: Tensors | None
    """If set, the tensors get `base` plus their progress since these weights."""
    backup: WeightBackup | None
    """If set, the tensors get these weights."""
    follows_refusal: bool
    """Whether the last update was invalid or rejected."""
    is_closing: bool


class WeightExchange:
    """The tensors of a Lab. All ranks call each method together, and only rank 0 passes a NodeWaiter, `base` or `load`.

    Rank 0 calls `on_fault(cause)` when no update may be computed from the weights. A Load then replaces them.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizers: Optimizers,
        replicas: Replicas,
        waiter: NodeWaiter | None,
        on_fault: Callable[[str], None],
        recipe: bytes | None,
        model_directory: str | os.PathLike[str] | None,
    ) -> None:
        self._model, self._optimizers, self._replicas, self._on_fault = model, optimizers, replicas, on_fault
        self._rescaling_modules = find_rescaling_modules(model)
        undo_rescaling(self._rescaling_modules)
        self._loaded_sample: WeightSample | None = None
        self._had_state_grown = False
        self._pooler_guard = PoolerGuard({})
        self.host: HostWeights | None = None
        """None except on rank 0."""

        def create_host() -> tuple[list[str], list[str]]:
            assert waiter
            self._pooler_guard = PoolerGuard(check_recipe(waiter, model, recipe, model_directory))
            self.host = HostWeights(model, optimizers, waiter, on_fault)
            return list(self.host.binding.shared), list(self.host.binding.constants)

        self._keys, constant_keys = replicas.control.call_on_leader(create_host)
        replicas.write_tensors(constant_keys, partial(self._call_host, HostWeights.load_constant))
        self._call_host(HostWeights.record_constants)
        references = replicas.references
        self._local_references = {key: references[key] for key in sorted(references.keys() - set(self._keys))}
        self._buffer_backup = BufferBackup(self._local_references)
        self._local_parameters = LocalParameters(self._local_references)

    @property
    def has_loaded_weights(self) -> bool:
        """Whether this rank's tensors still have the values of the last load. It is not a collective operation."""
        return bool(self._loaded_sample and self._loaded_sample.is_unchanged())

    def register_hooks(self) -> list[RemovableHandle]:
        hooks = self.host.monitor.register_hooks() if self.host else []
        return [*hooks, *self._pooler_guard.register_hooks(), *self._local_parameters.register_hooks()]

    def begin_step(self) -> None:
        self._replicas.check_even_inputs()
        undo_rescaling(self._rescaling_modules)
        self._call_host(HostWeights.check_overwrite, False)

    def end_step(self, step_count: int | None) -> None:
        """Optimizers.register_hooks describes `step_count`."""
        self._call_host(self._check_pooler)
        self._call_host(HostWeights.end_step, step_count)

    def begin_close(self) -> None:
        self._replicas.reshard()
        undo_rescaling(self._rescaling_modules)
        self._call_host(HostWeights.check_overwrite, True)

    def take_snapshot(self, base: Tensors | None) -> bool:
        """Copy the shared tensors to `host.snapshot`, and report on rank 0 whether a parameter differs from `base`."""
        self._replicas.read_tensors(self._keys, partial(self._call_host, HostWeights.copy_to_snapshot))
        return bool(self._call_host(HostWeights.check_snapshot, base))

    @contextmanager
    def load_weights(self, round_number: int, load: Load | None, *, is_new_round: bool) -> Iterator[None]:
        """Write the shared tensors. The block, which may use hold_certified_weights, precedes the checks of the result."""
        follows_refusal = bool(self._replicas.control.find_maximum(bool(load and load.follows_refusal)))
        if keys := self._buffer_backup.restore_nonfinite():
            logger.warning(
                "round %d: restored %d buffers that were not finite, such as %r", round_number, len(keys), keys[0]
            )
        self._recover_local_parameters(round_number, follows_refusal)
        with self._optimizers.translate_weight_copies():
            self._write_tensors(HostWeights.load_tensor, load)
        yield
        self._call_host(HostWeights.end_load, load)
        self._reset_diverged_state(round_number, follows_refusal, is_new_round=is_new_round)

    @contextmanager
    def hold_certified_weights(self, load: Load | None) -> Iterator[None]:
        """Run the block in evaluation mode on `load.base`. It is for the first load of a round, and uses the snapshot."""
        self._write_tensors(HostWeights.swap_in_certified_tensor, load)
        shared = [self._replicas.references[key] for key in self._keys]
        try:
            with enter_evaluation_mode(self._model, shared, list(self._local_references.values())):
                yield
        finally:
            self._write_tensors(HostWeights.swap_out_certified_tensor, load)

    def _call_host(self, method: Callable[..., _Result], *arguments: object) -> _Result | None:
        return self._replicas.control.call_deferred(method, self.host, *arguments) if self.host else None

    def _check_pooler(self, _: "HostWeights") -> None:
        if error := self._pooler_guard.take_error():
            self._on_fault("the loss depends on a random pooler")
            raise error

    def _recover_local_parameters(self, round_number: int, follows_refusal: bool) -> None:
        parameters, find_maximum = self._local_parameters, self._replicas.control.find_maximum
        has_grown = follows_refusal and find_maximum(
            parameters.has_grown_value(since_oldest=False) or parameters.has_grown_value(since_oldest=True)
        )
        cause = "grew in a round whose update was refused" if has_grown else "was not finite"
        if not has_grown and not find_maximum(parameters.has_nonfinite_value()):
            parameters.back_up_values()
        elif keys := parameters.restore_values():
            message = "round %d: restored %d local parameters, such as %r, because one %s"
            logger.warning(message, round_number, len(keys), keys[0], cause)
        if follows_refusal and find_maximum(parameters.has_grown_value(since_oldest=True)):
            parameters.restore_values()  # The last backup had diverged already.
        if reset_count := parameters.reset_state(lambda tensor: not has_grown and is_finite(tensor)):
            message = "round %d: reset the optimizer's state of %d local parameters, because a value %s"
            logger.warning(message, round_number, reset_count, cause)

    def _write_tensors(self, visit: Callable[..., None], load: Load | None) -> None:
        self._loaded_sample = None
        self._replicas.write_tensors(self._keys, partial(self._call_host, visit, load))
        self._loaded_sample = WeightSample([self._replicas.references[key] for key in self._keys])
        torch.clear_autocast_cache()  # Inside an autocast block, it holds casts of the previous values.

    def _reset_diverged_state(self, round_number: int, follows_refusal: bool, *, is_new_round: bool) -> None:
        has_diverged = False
        if is_new_round:
            # The second moments of a loss spike would shrink the steps of many later rounds.
            has_grown = self._replicas.control.find_maximum(self._optimizers.measure_state_growth())
            # With overlap, the first steps of the refused update precede the last measurement.
            has_diverged = bool((has_grown or self._had_state_grown) and follows_refusal)
            self._had_state_grown = bool(has_grown)
        if reset_count := self._optimizers.reset_state() if has_diverged else self._optimizers.reset_nonfinite_state():
            cause = "it grew in a round whose update was refused" if has_diverged else "it was not finite"
            logger.warning(
                "round %d: reset the optimizer's state of %d parameters, because %s", round_number, reset_count, cause
            )
            self._optimizers.measure_state_growth()


class HostWeights:
    """The part of a WeightExchange that exists only on rank 0."""

    def __init__(
        self, model: nn.Module, optimizers: Optimizers, waiter: NodeWaiter, on_fault: Callable[[str], None]
    ) -> None:
        tensors = waiter.retry_request(waiter.client.get_network)["model"]["tensors"]
        shapes = {tensor["name"]: tensor["shape"] for tensor in tensors}
        kinds = {tensor["name"]: tensor.get("kind", TRAINED) for tensor in tensors}
        self.binding = ModelBinding(model, shapes, kinds, optimizers.list_trained_parameters())
        self._sharded_constants: Tensors = {}  # The values that load_constant has yet to write.
        if self.binding.constants or self.binding.tied_names:
            self._apply_initial_model(waiter, shapes)
        self._local_buffers = {
            key: (reference, compute_checksums([reference.tensor]))
            for key, reference in find_unique_references(model).items()
            if reference.is_persistent_float_buffer and key not in self.binding.shared
        }
        self._frozen_keys = sorted(self.binding.frozen_keys)
        self._integral_constants: Tensors = {}
        self._optimizers = optimizers
        self._on_fault = on_fault
        self.monitor = WeightMonitor(self.binding.shared)
        self.snapshot = self.binding.allocate_snapshot()

    def load_constant(self, key: str, tensor: torch.Tensor) -> None:
        """The Visitor that distributes binding.constants. Call record_constants after the last tensor."""
        if key in self._sharded_constants:
            tensor.copy_(self._sharded_constants.pop(key))

    def record_constants(self) -> None:
        """Copy this rank's integer and boolean constants, which each update compares."""
        self._integral_constants = {
            key: get_local_shard(reference.tensor).to("cpu", copy=True)
            for key, reference in self.binding.constants.items()
            if not reference.tensor.is_floating_point()
        }

    def check_overwrite(self, must_read: bool) -> None:
        self.monitor.begin_step()
        if self.monitor.detect_overwrite(must_read=must_read):
            self._on_fault("the weights were overwritten, as by loading a checkpoint")

    def end_step(self, step_count: int | None) -> None:
        if self.monitor.end_step(is_last=step_count is not None) and not self._optimizers.are_builtin:
            self._on_fault("the optimizer has replaced the weights")
            raise UnsupportedError(
                "the optimizer's step replaced the certified weights with its own copy; an optimizer with master "
                "weights must keep them in optimizer.state, as one floating-point tensor per parameter"
            )

    def copy_to_snapshot(self, key: str, tensor: torch.Tensor) -> None:
        self.snapshot[key].copy_(tensor)

    def check_snapshot(self, base: Tensors) -> bool:
        """Check the snapshot's provenance, and report whether a parameter differs from `base`."""
        self.binding.check_module(self._optimizers.list_trained_parameters())
        self.check_overwrite(True)  # A callback may publish some time after the last step.
        self._warn_of_local_buffers(base)
        return not all(
            torch.equal(tensor, base[key])
            for key, tensor in self.snapshot.items()
            if not self.binding.shared[key].is_buffer
        )

    def load_tensor(self, load: Load, key: str, tensor: torch.Tensor) -> None:
        if load.backup:
            tensor.copy_(load.backup.read_tensor(key))
            return
        if load.is_certified or not supports_arithmetic(tensor):
            tensor.copy_(load.base[key])
            return
        if load.origin is not None:
            base, origin = load.base[key].to(tensor.device), load.origin[key].to(tensor.device)
            if self.binding.shared[key].is_buffer:
                # A buffer stays between two valid values, so that a running variance cannot become negative.
                tensor.copy_((tensor - origin + base).clamp(tensor.minimum(base), tensor.maximum(base)))
            else:
                tensor.sub_(origin).add_(base)
        if not is_finite(tensor):
            self._on_fault(f"tensor {key!r} is not finite")

    def swap_in_certified_tensor(self, load: Load, key: str, tensor: torch.Tensor) -> None:
        if not load.is_certified:
            self.snapshot[key].copy_(tensor)
            tensor.copy_(load.base[key])

    def swap_out_certified_tensor(self, load: Load, key: str, tensor: torch.Tensor) -> None:
        tensor.copy_((load.base if load.is_certified else self.snapshot)[key])

    def end_load(self, load: Load) -> None:
        """Check that the optimizer trains the network's tensors, and that they hold the loaded values."""
        self.monitor.record_load()
        if load.is_closing:
            return
        self.binding.check_module(self._optimizers.list_trained_parameters())
        if load.is_certified and (key := self._find_changed_tensor(load.base)):
            raise ModelMismatchError(f"tensor {key!r} did not keep its loaded values; it shares memory with another")

    def _find_changed_tensor(self, base: Tensors) -> str | None:
        """Return the key of a shared tensor whose sampled values differ from the certified ones."""
        for key, reference in self.binding.shared.items():
            if is_plain(reference.tensor):
                expected, actual = (
                    tensor.detach().flatten()[-_COMPARED_ELEMENTS:].cpu() for tensor in (base[key], reference.tensor)
                )
                if not torch.equal(actual, expected.to(actual.dtype)):
                    return key
        return None

    def _apply_initial_model(self, waiter: NodeWaiter, shapes: Shapes) -> None:
        client = waiter.client
        try:
            weights = waiter.retry_request(lambda: client.get_weights(0, wait=60))
            names = {name for tied in self.binding.tied_names for name in tied}
            self.binding.check_ties(
                weights, lambda: waiter.retry_request(lambda: client._get_initial_momenta(shapes, names, wait=60))
            )
        except ApiError as error:
            if error.code not in ("not_found", "pruned"):
                raise
            logger.warning("the module's ties are not checked, because the initial model is unavailable: %s", error)
            # Every lab publishes zero for a constant, so the newest model has it, up to the noise of compression.
            weights = waiter.retry_request(lambda: client.get_weights(client.get_status().finalized_round, wait=60))
        for key, value in self.binding.convert_weights(weights, self.binding.constants).items():
            if is_sharded(tensor := self.binding.constants[key].tensor):
                self._sharded_constants[key] = value
            else:
                tensor.detach().copy_(value)

    def _warn_of_local_buffers(self, base: Tensors) -> None:
        buffers, self._local_buffers = self._local_buffers, {}
        frozen_keys, constants = self._frozen_keys, self._integral_constants
        keys = [key for key, (buffer, initial) in buffers.items() if compute_checksums([buffer.tensor]) != initial]
        keys += [key for key in frozen_keys if not torch.equal(self.snapshot[key], base[key])]
        references = self.binding.shared | self.binding.constants
        for key, initial in constants.items():
            tensor = getattr(references[key].owner, references[key].attribute, None)
            if tensor is None or not torch.equal(get_local_shard(tensor).cpu(), initial):
                keys.append(key)
        self._frozen_keys = sorted(set(frozen_keys).difference(keys))
        self._integral_constants = {key: initial for key, initial in constants.items() if key not in keys}
        parameter_keys = [key for key in keys if key not in buffers and not references[key].is_buffer]
        buffer_keys = [key for key in keys if key not in parameter_keys]
        for kind, changed_keys in (("buffers", buffer_keys), ("parameters", parameter_keys)):
            if changed_keys:
                logger.warning(
                    "training changes %d %s, such as %r, that the genesis file does not mark as averaged, "
                    "so exported models lack their values; see jinhollow.save_model",
                    len(changed_keys),
                    kind,
                    changed_keys[0],
                )
