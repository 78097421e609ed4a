"""Moves values between a module and the host copies of the certified weights and of the snapshot."""

import functools
import math
import os
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import torch
from torch.utils.hooks import RemovableHandle

from jinhollow.backup import WeightBackup
from jinhollow.binding import ModelBinding
from jinhollow.declarations import DeclaredTensors, Kind, Manifest, merge_declarations
from jinhollow.encoding import read_shapes
from jinhollow.errors import ApiError, ModelMismatchError, UnsupportedError
from jinhollow.evaluation import enter_evaluation_mode, find_rescaling_modules, undo_rescaling
from jinhollow.local import LocalTensors
from jinhollow.masters import MASTER_WEIGHTS_ADVICE, MasterLookup, MasterWeights, is_builtin
from jinhollow.monitor import Checksums, WeightMonitor
from jinhollow.optimizers import Optimizers
from jinhollow.recipe import check_recipe
from jinhollow.replicas import Block, Replicas, Visitor
from jinhollow.reporter import logger
from jinhollow.tensors import Tensors, is_finite, supports_arithmetic
from jinhollow.waiter import NodeWaiter

# A replica that skips its steps waits this long for the others, which may be waiting for it in the loop's own collective.
_MEETING_SECONDS = 1.0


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
    """Whether the last update was invalid, rejected, or clipped to almost nothing."""


@dataclass(frozen=True)
class ModelOptions:
    """The arguments of Lab that describe the model and the optimizer."""

    local: Collection[str]
    ties: Mapping[str, str]
    master_weights: MasterLookup | None
    recipe: bytes | None
    model_directory: str | os.PathLike[str] | None


@dataclass(frozen=True)
class HostWeights:
    """The part of a WeightExchange that exists only on rank 0."""

    binding: ModelBinding
    snapshot: Tensors


class WeightExchange:
    """The tensors of a Lab. All ranks call each method together, and only rank 0 passes a NodeWaiter, `base` or `load`.

    Every rank calls `on_fault(cause)` when no update may be computed from the weights. A Load then replaces them.
    """

    def __init__(
        self,
        optimizers: Optimizers,
        replicas: Replicas,
        waiter: NodeWaiter | None,
        on_fault: Callable[[str], None],
        options: ModelOptions,
    ) -> None:
        self._optimizers, self._replicas, self._on_fault = optimizers, replicas, on_fault
        self._control, model = replicas.control, replicas.model
        self._rescaling_modules = find_rescaling_modules(model)
        undo_rescaling(self._rescaling_modules)

        def fetch_network() -> Any:
            assert waiter
            check_recipe(waiter, model, options.recipe, options.model_directory)
            return waiter.retry_request(waiter.client.get_network)

        network = self._control.call_on_leader(fetch_network)
        manifest = Manifest.parse_tensors(network["model"]["tensors"]).add_ties(options.ties)
        declared = self._control.call_deferred(DeclaredTensors, model, manifest, options.local)
        self._control.raise_deferred_error()
        assert declared
        self.tensors = declared
        declarations = replicas.gather_objects(declared.declaration)
        self.binding = ModelBinding(merge_declarations(manifest, declarations, options.local))
        trained = declared.list_trained_parameters()
        self._masters = MasterWeights(trained, optimizers.members, options.master_weights)
        self._masters.pair_offloaded(optimizers.list_tensors())
        self._control.call_deferred(self._masters.examine_state)
        self._check_module()
        tensors = declared.get_tensors(declared.shared | declared.frozen)
        replicas.exchange_layouts({key: tensors[key] for key in declared.declaration.specs})
        self._load_frozen_tensors(waiter)
        self._local_tensors = LocalTensors(declared.local, self._control)
        self._monitor = WeightMonitor(trained)
        self._loaded_checksums: Checksums | None = None
        self._has_diverged = False  # since the last load
        self._edit_depth = 0
        self._step_time, self._stall_seconds = time.monotonic(), network["round_period_seconds"] / 2
        self._stall_time = math.inf  # of the first forward pass that counted as a skipped step
        optimizers.is_stalled = functools.partial(self._is_stalled, trained)
        self.host = HostWeights(self.binding, self.binding.allocate_snapshot()) if self._control.is_leader else None

    @property
    def has_loaded_weights(self) -> bool:
        """Whether this rank's tensors still have the values of the last load. It is not a collective operation."""
        return bool(self._loaded_checksums and not self._loaded_checksums.compare_tensors(self._get_shared_tensors()))

    def register_hooks(self) -> list[RemovableHandle]:
        mode_hooks = self._optimizers.register_mode_hooks(self._record_start, self._monitor.record_end)
        return mode_hooks + self._local_tensors.register_hooks()

    def begin_step(self) -> None:
        self._replicas.check_even_inputs()
        self._record_start()

    def end_step(self, step_count: int | None) -> None:
        """Optimizers.register_hooks describes `step_count`."""
        if step_count != 0:
            self._step_time, self._stall_time = time.monotonic(), math.inf
        self._monitor.record_end()
        self._report_faults(must_wait=False, error=self._check_master_weights(is_last=step_count is not None))

    def begin_close(self) -> None:
        self._replicas.reshard()
        self._record_start()
        self._report_faults(must_wait=True)

    @contextmanager
    def edit_weights(self) -> Iterator[None]:
        """Accept the changes of the block, also if it raises. It is not a collective operation."""
        self._replicas.reshard()
        self._record_start()
        self._edit_depth += 1
        try:
            with torch.no_grad():
                yield
        finally:
            self._record_start()
            self._edit_depth -= 1

    def take_snapshot(self, base: Tensors | None) -> bool:
        """Copy the shared tensors to `host.snapshot`, and report on rank 0 whether a parameter differs from `base`."""
        self._check_module(self._check_frozen_tensors)
        self._record_start()  # A callback may publish some time after the last step.
        self._report_faults(must_wait=True)
        self._replicas.read_tensors(self.binding.shared_keys, self._get_shared_tensors(), self._copy_to_snapshot)
        trained_keys = (key for key, spec in self.binding.specs.items() if spec.kind == Kind.TRAINED)
        return bool(self.host and base and any(not self.host.snapshot[key].equal(base[key]) for key in trained_keys))

    @contextmanager
    def load_weights(self, round_number: int, load: Load | None, *, is_new_round: bool) -> Iterator[None]:
        """Write the shared tensors. The block, which may use hold_certified_weights, precedes the checks of the result."""
        flags = (
            [load.follows_refusal, load.is_certified or bool(load.backup), bool(load.origin)] if load else [False] * 3
        )
        follows_refusal, is_replaced, is_rebased = map(bool, self._control.broadcast_integers(list(map(int, flags))))
        try:
            self._check_module()
        except Exception:
            self._on_fault("the load has failed")
            raise
        self._record_start()
        self._report_faults(must_wait=True, is_replaced=is_replaced)
        self._local_tensors.recover_values(round_number, follows_refusal)
        self._reset_state(round_number, follows_refusal and is_new_round)
        earlier_sample = None if all(map(is_builtin, self._optimizers.members)) else self._monitor.read_sample()
        if is_replaced or is_rebased:
            self._write_tensors(self._create_loader(load), is_read=not is_replaced)
        yield
        self._loaded_checksums = Checksums(self._get_shared_tensors())
        self._monitor.record_load(earlier_sample)
        key = None if is_replaced else self._loaded_checksums.find_nonfinite_key()
        self._share_fault(key and f"tensor {key!r} is not finite")

    @contextmanager
    def hold_certified_weights(self, load: Load | None) -> Iterator[None]:
        """Run the block in evaluation mode on `load.base`. It is for the first load of a round, and uses the snapshot."""
        is_certified = bool(self._control.broadcast_integers([int(bool(load and load.is_certified))])[0])
        base, snapshot = load.base if load else {}, self.host.snapshot if self.host else {}

        def swap_in_block(block: Block) -> None:
            self._copy_to_snapshot(block)
            _copy_block(base, block)

        if not is_certified:
            self._write_tensors(swap_in_block, is_read=True)
        others = {
            key: value for key, value in (self.tensors.frozen | self.tensors.local).items() if not value.is_buffer
        }
        try:
            with enter_evaluation_mode(
                self._replicas.model, self._get_shared_tensors(), self.tensors.get_tensors(others)
            ):
                yield
        finally:
            self._write_tensors(functools.partial(_copy_block, base if is_certified else snapshot))

    def _get_shared_tensors(self) -> Tensors:
        return self.tensors.get_tensors(self.tensors.shared)

    def _is_stalled(self, trained: Tensors) -> bool:
        is_stalled = time.monotonic() - self._step_time > self._stall_seconds or not all(
            map(is_finite, trained.values())
        )
        if self._replicas.is_complete:  # Replicas may make different numbers of forward passes.
            is_stalled = is_stalled and self._control.meet_ranks(_MEETING_SECONDS)
        if not (is_stalled if self._replicas.is_complete else self._control.find_maximum(is_stalled)):
            return False
        # Weights whose loss overflows are otherwise replaced only if their update is refused, or the model moves.
        self._stall_time = min(self._stall_time, time.monotonic())
        has_diverged = time.monotonic() - self._stall_time > 2 * self._stall_seconds
        if self._control.find_maximum(has_diverged):
            self._stall_time = math.inf
            self._share_fault("the loop has skipped all steps for over a period")
        return True

    def _record_start(self) -> None:
        undo_rescaling(self._rescaling_modules)
        if self._edit_depth:
            self._masters.copy_parameters()
            self._monitor.record_end()
        else:
            self._monitor.record_start()

    def _report_faults(self, *, must_wait: bool, is_replaced: bool = False, error: Exception | None = None) -> None:
        """Act on the monitor's results. With `is_replaced`, values that are not finite are about to be overwritten."""
        changed_key, nonfinite_key = self._monitor.take_faults(must_wait=must_wait)
        if changed_key:
            error = ModelMismatchError(
                f"tensor {changed_key!r} was changed outside the optimizer's step; load a checkpoint before creating "
                "Lab, and clamp, prune or reinitialize weights within `with lab.edit_weights():`"
            )
        self._has_diverged |= bool(nonfinite_key)
        cause = None if is_replaced or not nonfinite_key else f"tensor {nonfinite_key!r} is not finite"
        self._share_fault(cause, error)

    def _share_fault(self, cause: str | None, error: Exception | None = None) -> None:
        """Call on_fault on every rank if any passes an argument, and then raise `error` there."""
        rank = self._control.rank
        failed_rank, diverged_rank = self._control.find_maxima([rank if error else -1, rank if cause else -1])
        if diverged_rank >= 0:
            self._has_diverged = True
            self._on_fault(str(self._control.broadcast_object(cause, diverged_rank)))
        if failed_rank >= 0:
            self._loaded_checksums = None
            self._on_fault("the weights are not the result of steps from the certified model")
            self._check_module()  # Its error is the more precise one for a resized tensor.
            self._control.raise_on_all_ranks(error, failed_rank)

    def _check_master_weights(self, *, is_last: bool) -> Exception | None:
        try:
            if self._monitor.follows_load:
                self._masters.check_offloaded()
            self._masters.examine_state()
        except UnsupportedError as error:
            return error
        if key := self._monitor.find_undone_key(is_last=is_last):
            message = f"the optimizer's step replaced the loaded values of tensor {key!r} with its own copy"
            return UnsupportedError(f"{message}; {MASTER_WEIGHTS_ADVICE}")
        return None

    def _check_module(self, *further_checks: Callable[[], None]) -> None:
        """Raise on every rank if the module or the optimizer of any no longer matches the declarations."""
        self._replicas.reshard()
        stepped = [
            tensor for tensor in self._optimizers.list_tensors() if tensor.requires_grad or tensor.grad is not None
        ]
        self._control.call_deferred(
            self.tensors.check_module, self._masters.remove_masters(stepped, self._replicas.model)
        )
        for check in further_checks:
            self._control.call_deferred(check)
        self._control.raise_deferred_error()

    def _check_frozen_tensors(self) -> None:
        if key := self._frozen_checksums.compare_tensors(self.tensors.get_tensors(self.tensors.frozen)):
            raise ModelMismatchError(
                f"tensor {key!r} has changed, but is frozen in this run, so exports would lack the change; pass "
                f"local=[{key!r}] to keep it as this lab's own, or found the run with save_model(averaged=[{key!r}])"
            )

    def _load_frozen_tensors(self, waiter: NodeWaiter | None) -> None:
        keys, frozen = self.binding.frozen_keys, self.tensors.get_tensors(self.tensors.frozen)
        values: Tensors = {}

        def download_model(round_number: int) -> None:
            assert waiter
            with waiter.client.open_model(round_number, wait=60) as stream:
                self.binding.read_base(stream, read_shapes(stream), values)

        def download_values() -> None:
            assert waiter
            values.update(self.binding.allocate_tensors(keys))
            try:
                waiter.retry_request(lambda: download_model(0))
            except ApiError as error:
                if error.code not in ("not_found", "pruned"):
                    raise
                # Every lab publishes zero for them, so the newest model has them, up to the noise of compression.
                waiter.retry_request(lambda: download_model(waiter.client.get_status().finalized_round))

        if keys:
            self._control.call_on_leader(download_values)
            tensors = {key: frozen[key] for key in keys if key in frozen}
            masks = {key: tensor for key, tensor in tensors.items() if not isinstance(tensor, torch.nn.Parameter)}
            earlier_checksums = Checksums(masks)
            self._replicas.write_tensors(keys, tensors, functools.partial(_copy_block, values))
            if key := earlier_checksums.compare_tensors(masks):
                message = "the network's values have replaced those of frozen buffers such as %r; local=[%r] keeps them"
                logger.warning(message, key, key)
        self._frozen_checksums = Checksums(frozen)

    def _reset_state(self, round_number: int, was_refused: bool) -> None:
        # The second moments of a loss spike would shrink the steps of many later rounds, and quantized state is opaque.
        has_diverged, self._has_diverged = self._control.find_maximum(self._has_diverged) or was_refused, False
        if reset_count := self._optimizers.reset_state() if has_diverged else self._optimizers.reset_nonfinite_state():
            cause = "the update was refused or clipped to almost nothing" if was_refused else "a value was not finite"
            message = "round %d: reset the optimizer's state of %d parameters, because %s"
            logger.warning(message, round_number, reset_count, cause)
            self._masters.copy_parameters()

    def _write_tensors(self, visit: Visitor, *, is_read: bool = False) -> None:
        self._loaded_checksums = None
        self._replicas.write_tensors(self.binding.shared_keys, self._get_shared_tensors(), visit, is_read=is_read)
        self._masters.copy_parameters()
        self._monitor.record_end()
        torch.clear_autocast_cache()  # Inside an autocast block, it holds casts of the previous values.

    def _copy_to_snapshot(self, block: Block) -> None:
        assert self.host
        block.select_values(self.host.snapshot[block.key]).copy_(block.values)

    def _create_loader(self, load: Load | None) -> Visitor:
        read_backup = functools.lru_cache(1)(load.backup.read_tensor) if load and load.backup else None

        def load_block(block: Block) -> None:
            assert load
            key, values = block.key, block.values
            if read_backup or load.origin is None or load.is_certified or not supports_arithmetic(values):
                values.copy_(block.select_values(read_backup(key) if read_backup else load.base[key]))
                return
            base, origin = (block.select_values(tensors[key]).to(values.device) for tensors in (load.base, load.origin))
            if self.binding.specs[key].kind == Kind.AVERAGED:
                # It stays between two valid values, so that a running variance cannot become negative.
                values.copy_((values - origin + base).clamp(values.minimum(base), values.maximum(base)))
            else:
                values.sub_(origin).add_(base)

        return load_block


def _copy_block(source: Tensors, block: Block) -> None:
    block.values.copy_(block.select_values(source[block.key]))
