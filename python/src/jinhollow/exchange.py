"""Moves values between a module and this rank's copies of the certified weights and of the snapshot."""

import math
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import compress
from typing import NamedTuple

import torch
from torch.utils.hooks import RemovableHandle

from jinhollow.copies import Copy, HostBuffer, HostFile, StorageError
from jinhollow.declarations import DeclaredTensors, Kind, Manifest, merge_declarations
from jinhollow.errors import ApiError, ModelMismatchError, UnsupportedError
from jinhollow.evaluation import enter_evaluation_mode, find_rescaling_modules, undo_rescaling
from jinhollow.fragments import Fragment, Piece, list_all_rows, read_rows, split_values
from jinhollow.local import LocalTensors
from jinhollow.masters import MASTER_WEIGHTS_ADVICE, MasterLookup, MasterWeights, is_builtin
from jinhollow.messages import Round
from jinhollow.monitor import Checksums, WeightMonitor
from jinhollow.optimizers import Optimizers
from jinhollow.replicas import Replicas
from jinhollow.replication import ReplicaCheck, check_layouts
from jinhollow.reporter import logger
from jinhollow.tensors import (
    Tensors,
    are_finite,
    get_local_shard,
    get_scratch,
    is_finite,
    remove_internal_overlap,
    supports_arithmetic,
)
from jinhollow.termination import watcher
from jinhollow.transfers import Base, Transfers
from jinhollow.waiter import NodeWaiter
from jinhollow.weightstate import Source

# A replica that skips its steps waits this long for the others, which may be waiting for it in the loop's own collective.
_MEETING_SECONDS = 1.0


@dataclass(frozen=True)
class Load:
    """One write of the shared tensors. Each sequence is by fragment."""

    number: int
    """A load that has the number of the previous one completes that."""
    round: Round
    sources: Sequence[Source]
    base_numbers: Sequence[int]
    backup_flags: Sequence[bool]
    """Whether the backup is still needed."""
    follows_refusal: bool
    """Whether the last update was invalid, or clipped to almost nothing."""
    skips_evaluation: bool
    has_dropped_last_steps: bool
    dropped_step_count: int

    @property
    def is_replacement(self) -> bool:
        """Whether the load keeps none of the present values."""
        return set(self.sources) <= {Source.BASE, Source.BACKUP}


@dataclass(frozen=True)
class ModelOptions:
    """The arguments of Lab that describe the model and the optimizer."""

    local: Collection[str]
    ties: Mapping[str, str]
    master_weights: MasterLookup | None


class _Write(NamedTuple):
    """A piece gets the values of `source`, plus its progress since `origin` if that is set."""

    piece: Piece
    source: Copy
    origin: Copy | None = None
    base: Copy | None = None
    previous_base: Copy | None = None


class _PlannedLoad(NamedTuple):
    writes: dict[Piece, _Write]
    bases: list[HostFile]


@dataclass
class _Job:
    """Writes that can be completed after an exception at any point, although a rebase cannot be repeated."""

    writes: Sequence[_Write] = ()
    is_temporary: bool = False
    """Whether the job is one half of the swap around an evaluation."""
    done_count: int = 0
    result: torch.Tensor | None = None
    """Of the next write, once its rebase is computed."""


class WeightExchange:
    """The tensors of a Lab. All ranks call each method together, and only rank 0 passes a NodeWaiter.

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

        network = self._control.call_on_leader(lambda: waiter and waiter.retry_request(waiter.client.get_network))
        assert network
        manifest = Manifest.parse_tensors(network["model"]["tensors"]).add_ties(options.ties)
        declared = self._control.call_deferred(DeclaredTensors, model, manifest, options.local)
        self._control.raise_deferred_error()
        assert declared
        self.tensors = declared
        declaration = merge_declarations(manifest, self._control.gather_objects(declared.declaration), options.local)
        trained = declared.list_trained_parameters()
        others = {key: one for key, one in (declared.shared | declared.local).items() if not one.is_buffer}
        parameters = trained | declared.get_tensors(others)
        self._control.call_deferred(check_layouts, declared.get_tensors(declared.shared | declared.frozen))
        masters = self._control.call_deferred(MasterWeights, parameters, optimizers.members, options.master_weights)
        self._control.raise_deferred_error()
        assert masters
        self._masters = masters
        masters.pair_offloaded(optimizers.list_tensors())
        self._check_module()
        if self._control.find_maximum(masters.may_exist):
            for key, spec in declaration.specs.items():
                declaration.specs[key] = spec._replace(
                    has_master=spec.kind == Kind.TRAINED and spec.dtype.itemsize == 2
                )
        # The pieces with spec.has_master that lack master weights so far. Their training starts from the rounded base,
        # or from the rounded backup if that is the value.
        self._rounded_pieces: dict[Piece, Copy | None] = {}
        self._state_entry_count = optimizers.count_state_entries()  # as of the last step
        tensors = declared.get_tensors(declared.shared | declared.frozen)
        master_keys = masters.list_keys_with_copies(optimizers.list_tensors())
        replicas.exchange_layouts(
            {key: tensors[key] for key in declared.declaration.specs},
            masters.partitions,
            {key for key, spec in declaration.specs.items() if spec.has_master and key in master_keys},
        )
        self.fragments = [
            Fragment(declaration, replicas.holders, read_rows(entries), (Kind.TRAINED, Kind.AVERAGED))
            for entries in network["fragments"]
        ]
        self._frozen_fragment = Fragment(declaration, replicas.holders, list_all_rows(declaration), [Kind.FROZEN])
        byte_count = max(fragment.byte_counts[self._control.rank] for fragment in self.fragments)
        self._snapshot = HostBuffer(byte_count, is_pinned=any(tensor.is_cuda for tensor in tensors.values()))
        self._bases: list[HostFile] = []
        self._backups: dict[int, HostFile] = {}  # by fragment
        self._job, self._load_number = _Job(), 0
        self._held_copies: list[Copy] = []  # by fragment, the result of _read_piece from before an evaluation
        self._skipped_loads: list[_PlannedLoad] = []
        self._local_tensors = LocalTensors(declared.local, self._control)
        self._monitor = WeightMonitor(trained)
        self._averaged_keys = [key for key, spec in declaration.specs.items() if spec.kind == Kind.AVERAGED]
        keys = [key for key, spec in declaration.specs.items() if spec.kind == Kind.TRAINED]
        keys = [] if replicas.has_local_sgd(optimizers.members) else list(filter(replicas.is_replicated, keys))
        self._replica_check = ReplicaCheck(keys, trained, self._control)
        self._loaded_checksums: Checksums | None = None
        self._has_diverged = False  # since the last load
        self._edit_depth = 0
        self._is_edited = False  # since the last write of a load
        self._stall_seconds = network["round_period_seconds"] / 2
        self._step_time: float | None = None
        self._stall_time = math.inf  # of the first forward pass that counted as a skipped step
        optimizers.is_stalled = partial(self._is_stalled, trained)
        self.transfers = Transfers([*self.fragments, self._frozen_fragment], self._control, self._snapshot)

    @property
    def has_loaded_weights(self) -> bool:
        """Whether this rank's tensors still have the values of the last load. It is not a collective operation."""
        return bool(self._loaded_checksums and not self._loaded_checksums.compare_tensors(self._get_shared_tensors()))

    def register_hooks(self) -> list[RemovableHandle]:
        mode_hooks = self._optimizers.register_mode_hooks(self._record_start, self._monitor.record_end)
        return mode_hooks + self._masters.register_hooks() + self._local_tensors.register_hooks()

    def begin_step(self) -> None:
        self._record_start()
        if self._masters.may_exist and self._optimizers.count_state_entries() < self._state_entry_count:
            self._record_lost_masters()  # The program has cleared the state.

    def end_step(self, step_count: int | None) -> None:
        """Optimizers.register_hooks describes `step_count`."""
        if step_count != 0:
            self._step_time, self._stall_time = time.monotonic(), math.inf
        self._monitor.record_end()
        self._state_entry_count = self._optimizers.count_state_entries() if self._masters.may_exist else 0
        try:
            is_stale, error = self._check_master_weights(is_last=step_count is not None), None
        except UnsupportedError as raised:
            is_stale, error = False, raised
        self._report_faults(must_wait=False, is_stale=is_stale, error=error)
        if step_count:  # A change outside the step has the more precise error.
            self._check_replicas(self._replica_check.check_step)

    def detect_graph(self) -> None:
        """Call it before end_step for a step that has run no hook. One that has changed the weights is a graph's."""
        self._optimizers.is_in_graph = self._optimizers.is_in_graph or self._monitor.has_changed()

    def check_weights(self) -> None:
        """Call it before a snapshot or a load if the program's code has run since end_step."""
        self._replicas.reshard()
        self._record_start()
        self._report_faults(must_wait=True)

    def has_swapped_weights(self) -> bool:
        """Report whether the weights of any rank differ from those of the last step, load or edit."""
        self._replicas.reshard()
        undo_rescaling(self._rescaling_modules)
        return bool(self._control.find_maximum(self._monitor.has_changed()))

    @contextmanager
    def edit_weights(self) -> Iterator[None]:
        """Accept the changes of the block, also if it raises. It is not a collective operation."""
        self._replicas.reshard()
        self._record_start()
        self._masters.begin_edit()
        self._edit_depth, self._is_edited = self._edit_depth + 1, True
        try:
            with torch.no_grad():
                yield
        finally:
            self._record_start()
            self._edit_depth -= 1
            if self._edit_depth:
                self._masters.begin_edit()

    def take_snapshot(self, round_number: int) -> bool:
        """Copy a round's fragment to the snapshot, and report whether a parameter differs from its base."""
        self._check_module(self._check_frozen_tensors)
        self._report_faults(must_wait=True)
        self._check_replicas(self._replica_check.compare_replicas)
        self._restore_averaged_tensors()
        index = round_number % len(self.fragments)
        has_changed = self._control.call_deferred(self._copy_fragment, index, self.transfers.snapshot)
        return self._control.raise_deferred_error(bool(has_changed))

    def has_accepted_weights(self) -> bool:
        """Report whether read_snapshot would find the result of the last step, load or edit.

        This method and the next three change no tensor and are no collective operations, so a thread that holds the
        WeightLock may call them during a forward pass, a backward pass or an evaluation.
        """
        return bool(self._held_copies) or not (self._job.writes or self._monitor.has_changed())

    def has_nonfinite_weights(self) -> bool:
        return not self._held_copies and not are_finite(self.tensors.list_trained_parameters().values())

    def skip_load(self, load: Load) -> None:
        """Make read_snapshot return what it would after `load`."""
        if load.number != self._load_number:
            self._skipped_loads.append(self._plan_writes(load, self._get_last_bases()))

    def read_snapshot(self, round_number: int, is_checked: bool) -> bool:
        """Like take_snapshot, but report only whether a parameter of this rank differs."""
        self._check_frozen_tensors()
        if self._held_copies or self._skipped_loads:  # They may refer to the last snapshot.
            self.transfers.snapshot = HostFile()
        has_changed = self._copy_fragment(round_number % len(self.fragments), self.transfers.snapshot)
        if is_checked and not self.has_accepted_weights():
            raise ModelMismatchError("the weights were changed outside the optimizer's step")
        return has_changed

    def back_up_snapshot(self, round_number: int) -> bool:
        """Save the snapshot of a round to a file, and report whether every rank has."""
        index, backup = round_number % len(self.fragments), None
        try:
            backup = HostFile()
            for piece in self._list_own_pieces(index):
                backup.write_piece(piece, self._snapshot.read_piece(piece))
        except StorageError as error:
            backup = None
            logger.warning("a fault would discard the work of the rounds that did not move the model: %s", error)
        if self._control.find_maximum(backup is None) or backup is None:
            return False
        self._backups[index] = backup
        return True

    @contextmanager
    def load_weights(self, load: Load, *, is_new_round: bool) -> Iterator[None]:
        """Write the shared tensors. The block, which may use hold_certified_weights, precedes the checks of the result."""
        round_number, follows_refusal, is_replaced = load.round.number, load.follows_refusal, load.is_replacement
        if load.number != self._load_number:
            if not is_replaced:
                self._restore_averaged_tensors()
            self._control.call_deferred(self._plan_load, load)
        self._check_module()
        self._report_faults(must_wait=True, is_replaced=is_replaced)
        self._local_tensors.recover_values(round_number, follows_refusal)
        self._reset_state(round_number, follows_refusal and is_new_round)
        earlier_sample = None if all(map(is_builtin, self._optimizers.members)) else self._monitor.read_sample()
        self._run_job(self._job)
        self._is_edited = False
        yield
        checksums = self._monitor.extend_checksums(self._get_shared_tensors())
        self._loaded_checksums = None if self._is_edited else checksums
        self._monitor.record_load(earlier_sample)
        self._replica_check.record_load()
        key = None if is_replaced else checksums.find_nonfinite_key()
        self._share_fault(key and f"tensor {key!r} is not finite")

    @contextmanager
    def hold_certified_weights(self, load: Load) -> Iterator[None]:
        """Run the block in evaluation mode on the bases. It is for the first load of a round, and uses the snapshot."""
        is_edited = self._control.find_maximum(self._is_edited)
        indexes = [index for index, source in enumerate(load.sources) if source != Source.BASE or is_edited]
        saved: list[Copy] = list(self._bases)
        held = list(saved)

        def save_fragments(tensors: Tensors) -> Callable[[], None]:
            for index in indexes:
                saved[index] = held[index] = self._snapshot if index == indexes[0] else HostFile()
                for piece in self._list_own_pieces(index):
                    saved[index].write_piece(piece, self._read_values(piece, tensors, is_temporary=True))
                if any(piece.spec.has_master for piece in self.fragments[index].pieces):
                    held[index] = HostFile()
                    self._copy_fragment(index, held[index])
            pieces = (piece for fragment in self.fragments for piece in fragment.pieces)
            return self._masters.save_pieces(piece for piece in pieces if self._control.rank in piece.ranks)

        restore_masters = self._control.call_deferred(save_fragments, self._get_loaded_tensors())
        self._control.raise_deferred_error()
        assert restore_masters
        restores = [
            _Write(piece, saved[index]) for index, fragment in enumerate(self.fragments) for piece in fragment.batches
        ]
        swaps = [_Write(piece, self._bases[index]) for index in indexes for piece in self.fragments[index].batches]
        self._job = _Job(restores, is_temporary=True)
        self._run_job(_Job(swaps, is_temporary=True))
        others = {
            key: value for key, value in (self.tensors.frozen | self.tensors.local).items() if not value.is_buffer
        }
        self._held_copies = held
        try:
            with enter_evaluation_mode(
                self._replicas.model, self._get_shared_tensors(), self.tensors.get_tensors(others)
            ):
                yield
        finally:
            self._held_copies = []
            self._run_job(self._job)
            self._control.call_deferred(restore_masters)

    def _get_shared_tensors(self) -> Tensors:
        return self.tensors.get_tensors(self.tensors.shared)

    def _get_loaded_tensors(self) -> Tensors:
        return self.tensors.get_tensors(self.tensors.shared | self.tensors.frozen)

    def _list_own_pieces(self, index: int) -> Iterator[Piece]:
        for piece in self.fragments[index].batches:
            if piece.ranks[0] == self._control.rank:
                watcher.record_progress()
                yield piece

    def _lacks_master(self, piece: Piece) -> bool:
        return piece.spec.has_master and self._masters.find_master(piece) is None

    def _record_lost_masters(self) -> None:
        """The next step creates them from the rounded parameters."""
        pieces = (piece for index in range(len(self.fragments)) for piece in self._list_own_pieces(index))
        self._rounded_pieces = dict.fromkeys(filter(self._lacks_master, pieces)) | self._rounded_pieces

    def _read_values(self, piece: Piece, tensors: Tensors, *, is_temporary: bool = False) -> torch.Tensor:
        """The result may be a view of a shard. With `is_temporary`, it lacks the digits of the master weights."""
        if piece.members:
            values = get_scratch("batch", piece.element_count, piece.dtype, get_local_shard(tensors[piece.key]).device)
            for member, part in split_values(piece.members, values):
                part.copy_(member.read_shard(self._replicas.select_shard(member, tensors)))
            return values
        shard = self._replicas.select_shard(piece, tensors)
        return piece.read_shard(shard) if is_temporary else self._masters.read_piece(piece, shard)

    def _read_piece(self, piece: Piece, tensors: Tensors, base: Copy) -> torch.Tensor:
        """Return `base` plus the training since its load. The result may be a view of a shard."""
        values = self._read_values(piece, tensors)
        is_rounded = piece in self._rounded_pieces or self._lacks_master(piece)
        start = self._rounded_pieces.get(piece) or base
        return values + _compute_rounding_error(piece, start, values.device) if is_rounded else values

    def _get_last_bases(self) -> list[HostFile]:
        return self._skipped_loads[-1].bases if self._skipped_loads else self._bases

    def _copy_fragment(self, index: int, target: Copy) -> bool:
        """Write the trained values after all skipped loads, and report whether a parameter differs from its base."""
        tensors, base, has_changed = self._get_loaded_tensors(), self._get_last_bases()[index], False
        for piece in self._list_own_pieces(index):
            if self._held_copies:
                values = self._held_copies[index].read_piece(piece).clone()
            else:
                values = self._read_piece(piece, tensors, self._bases[index])
            for write in (load.writes[piece] for load in self._skipped_loads if piece in load.writes):
                if write.origin and supports_arithmetic(values):
                    values = _rebase_piece(piece, values, write.origin, write.source).clone()
                else:
                    values = write.source.read_piece(piece).clone()
            if piece.spec.kind == Kind.AVERAGED and not is_finite(values):
                values = base.read_piece(piece)
            if not has_changed and piece.spec.kind == Kind.TRAINED:
                has_changed = not values.to(piece.dtype).equal(base.read_piece(piece, values.device))
            target.write_piece(piece, values)
        return has_changed

    def _is_stalled(self, trained: Tensors) -> bool:
        if self._step_time is None:  # The first step has longer, since it may include a compilation.
            self._step_time = time.monotonic() + self._stall_seconds
        is_overdue = time.monotonic() - self._step_time > self._stall_seconds
        is_stalled = is_overdue or not are_finite(trained.values())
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
        self._masters.replace_loaded_copies()
        if self._edit_depth:
            self._masters.accept_edits()
            self._masters.drop_caches(self._replicas.model)
            self._monitor.record_end()
        else:
            self._monitor.record_start()

    def _report_faults(
        self, *, must_wait: bool, is_replaced: bool = False, is_stale: bool = False, error: Exception | None = None
    ) -> None:
        """Act on the monitor's results. With `is_replaced`, values that are not finite are about to be overwritten."""
        changed_key, nonfinite_key = self._monitor.take_faults(must_wait=must_wait)
        if changed_key:
            error = ModelMismatchError(
                f"tensor {changed_key!r} was changed outside the optimizer's step; load a checkpoint before creating "
                "Lab, and clamp, prune or reinitialize weights within `with lab.edit_weights():`"
            )
        self._has_diverged |= bool(nonfinite_key)
        cause = None if is_replaced or not nonfinite_key else f"tensor {nonfinite_key!r} is not finite"
        self._share_fault(cause, error, is_stale=is_stale)

    def _share_fault(self, cause: str | None, error: Exception | None = None, *, is_stale: bool = False) -> None:
        """Call on_fault on every rank if any passes an argument, and then raise `error` there."""
        rank = self._control.rank
        failed_rank, diverged_rank, has_stale_rank = self._control.find_maxima(
            [rank if error else -1, rank if cause else -1, is_stale]
        )
        if has_stale_rank:
            self._on_fault("the optimizer has stepped from the master weights of its checkpoint")
        if diverged_rank >= 0:
            self._has_diverged = True
            self._on_fault(str(self._control.broadcast_object(cause, diverged_rank)))
        if failed_rank >= 0:
            self._loaded_checksums = None
            self._on_fault("the weights are not the result of steps from the certified model")
            self._check_module()  # Its error is the more precise one for a resized tensor.
            self._control.raise_on_all_ranks(error, failed_rank)

    def _check_replicas(self, check: Callable[[], None]) -> None:
        try:
            check()
        except UnsupportedError as error:
            self._share_fault(None, error)

    def _check_master_weights(self, *, is_last: bool) -> bool:
        """Return the result of MasterWeights.examine_state."""
        if self._monitor.follows_load:
            self._masters.check_offloaded()
        is_stale = self._masters.examine_state()
        if (key := self._monitor.find_undone_key(is_last=is_last)) and not is_stale:
            message = f"the optimizer's step replaced the loaded values of tensor {key!r} with its own copy"
            raise UnsupportedError(f"{message}; {MASTER_WEIGHTS_ADVICE}")
        return is_stale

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

    def load_frozen_tensors(self, waiter: NodeWaiter | None) -> None:
        """Call it once, before the first load."""
        frozen, bases = self.tensors.get_tensors(self.tensors.frozen), list[Base]()

        def download_model(round_number: int) -> None:
            assert waiter
            with waiter.client.open_model(round_number, wait=60) as stream:
                bases.append(self.transfers.download_fragment(len(self.fragments), stream))

        def download_values() -> int:
            assert waiter
            try:
                waiter.retry_request(lambda: download_model(0))
            except ApiError as error:
                if error.code not in ("not_found", "pruned"):
                    raise
                # Every lab publishes zero for them, so the newest model has them, up to the noise of compression.
                waiter.retry_request(lambda: download_model(waiter.client.get_status().finalized_round))
            return bases[0].number

        if pieces := self._frozen_fragment.pieces:
            file = self.transfers.get_file(self._control.call_on_leader(download_values))
            masks = {key: tensor for key, tensor in frozen.items() if not isinstance(tensor, torch.nn.Parameter)}
            earlier_checksums = Checksums(masks)
            self._write_pieces(_Job([_Write(piece, file) for piece in pieces]))
            if key := earlier_checksums.compare_tensors(masks):
                message = "the network's values have replaced those of frozen buffers such as %r; local=[%r] keeps them"
                logger.warning(message, key, key)
        self._frozen_checksums = Checksums(frozen)

    def _restore_averaged_tensors(self) -> None:
        """Load the base of those that are not finite. A batch whose step is skipped still changes the statistics."""
        tensors = self._get_shared_tensors() if self._averaged_keys else {}
        flags = [key in tensors and not is_finite(tensors[key]) for key in self._averaged_keys]
        if keys := set(compress(self._averaged_keys, self._control.find_maxima([*flags]) if flags else [])):
            if self._control.is_leader:
                logger.warning("restored the certified values of %r, which was not finite", min(keys))
            entries = zip(self.fragments, self._bases, strict=True)
            self._run_job(_Job([_Write(one, base) for part, base in entries for one in part.pieces if one.key in keys]))

    def _reset_state(self, round_number: int, was_refused: bool) -> None:
        # The second moments of a loss spike would shrink the steps of many later rounds, and quantized state is opaque.
        has_diverged, self._has_diverged = self._control.find_maximum(self._has_diverged) or was_refused, False
        if reset_count := self._optimizers.reset_state() if has_diverged else self._optimizers.reset_nonfinite_state():
            cause = "the update was refused or clipped to almost nothing" if was_refused else "a value was not finite"
            message = "round %d: reset the optimizer's state of %d parameters, because %s"
            logger.warning(message, round_number, reset_count, cause)
            self._record_lost_masters()
        if has_diverged or reset_count:  # The state may have held them, and local parameters may have been restored.
            self._masters.accept_edits()

    def _plan_load(self, load: Load) -> None:
        writes, bases = self._plan_writes(load, self._bases)
        self._backups = {index: backup for index, backup in self._backups.items() if load.backup_flags[index]}
        self._job, self._bases, self._load_number = _Job(list(writes.values())), bases, load.number
        self._skipped_loads = []

    def _plan_writes(self, load: Load, previous_bases: Sequence[Copy]) -> _PlannedLoad:
        bases, writes = list(map(self.transfers.get_file, load.base_numbers)), dict[Piece, _Write]()
        for index, source in enumerate(load.sources):
            copy = self._backups[index] if source == Source.BACKUP else bases[index]
            origin: Copy | None = self.transfers.snapshot if source == Source.STEPS_SINCE_SNAPSHOT else None
            origin = previous_bases[index] if source == Source.STEPS_SINCE_PREVIOUS_BASE else origin
            previous_base = previous_bases[index] if origin else None
            pieces = [] if source == Source.OWN else self.fragments[index].batches
            writes |= {piece: _Write(piece, copy, origin, bases[index], previous_base) for piece in pieces}
        return _PlannedLoad(writes, bases)

    def _run_job(self, job: _Job) -> None:
        if job.writes:
            self._loaded_checksums = None
            try:
                self._write_pieces(job)
                self._masters.drop_caches(self._replicas.model)
                job.writes = ()
            finally:
                self._monitor.record_end()
                torch.clear_autocast_cache()  # Inside an autocast block, it holds casts of the previous values.

    @torch.no_grad()
    def _write_pieces(self, job: _Job) -> None:
        self._replicas.reshard()
        tensors = self._get_loaded_tensors()
        for key in tensors.keys() & {one.key for write in job.writes for one in write.piece.members or [write.piece]}:
            remove_internal_overlap(tensors[key])

        def write_values(piece: Piece, values: torch.Tensor) -> None:
            for member, part in split_values(piece.members, values) if piece.members else [(piece, values)]:
                shard = self._replicas.select_shard(member, tensors)
                self._masters.write_piece(member, shard, part, is_temporary=job.is_temporary)

        def write_piece(index: int, write: _Write) -> None:
            piece, shard = write.piece, get_local_shard(tensors[write.piece.key])
            if write.origin and write.previous_base and supports_arithmetic(shard) and job.result is None:
                values = self._read_piece(piece, tensors, write.previous_base)
                job.result = _rebase_piece(piece, values, write.origin, write.source)
            error = None
            if write.base and self._lacks_master(piece):
                backup = self._rounded_pieces[piece] = None if write.source is write.base else write.source
                error = _compute_rounding_error(piece, backup or write.base, shard.device)
            elif write.base:
                self._rounded_pieces.pop(piece, None)
            values = write.source.read_piece(piece, shard.device) if job.result is None else job.result
            write_values(piece, values if error is None else values - error)
            job.done_count, job.result = index + 1, None

        for index, write in enumerate(job.writes):
            watcher.record_progress()
            if (piece := write.piece).ranks[0] == self._control.rank and index >= job.done_count:
                self._control.call_deferred(write_piece, index, write)
            read_values = partial(self._read_values, piece, tensors, is_temporary=job.is_temporary)
            self._replicas.broadcast_piece(piece, read_values, partial(write_values, piece))
        self._control.raise_deferred_error()


def _compute_rounding_error(piece: Piece, base: Copy, device: torch.device) -> torch.Tensor:
    values = base.read_piece(piece, device)
    return values - values.to(piece.spec.dtype)


def _rebase_piece(piece: Piece, values: torch.Tensor, origin: Copy, source: Copy) -> torch.Tensor:
    result = get_scratch("rebased", piece.element_count, piece.dtype, values.device)
    torch.sub(values, origin.read_piece(piece, values.device), out=result)
    result.add_(base := source.read_piece(piece, values.device))
    # An averaged value stays between two valid ones, so that a running variance cannot become negative.
    return result.clamp(values.minimum(base), values.maximum(base)) if piece.spec.kind == Kind.AVERAGED else result
