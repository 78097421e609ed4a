"""Decides, in the training thread of rank 0, when a Lab publishes, waits and loads."""

import enum
import math
import time
from dataclasses import dataclass

from jinhollow.backup import WeightBackup
from jinhollow.errors import LabRemovedError, RunEndedError
from jinhollow.exchange import HostWeights, Load
from jinhollow.reporter import logger
from jinhollow.shard import Shard
from jinhollow.synchronizer import OpenRound, Remainder, Synchronizer
from jinhollow.tensors import (
    Tensors,
    is_finite,
)
from jinhollow.waiter import NodeWaiter

# The leader waits in slices of this length, so that no collective operation of another rank times out.
_WAIT_SECONDS = 1.0
_CLOSE_WAIT_SECONDS = 0.1
# By default close() waits for the round of its own update if the deadline is this near. Otherwise it waits only for
# labs whose jobs end at the same time, and does not hold the GPUs for the rest of a long period.
_NEAR_DEADLINE_SECONDS = 150.0
_SHORT_CLOSE_SECONDS = 15.0
# Beyond its timeout, close() waits for an upload only while that makes progress. The node gets the time to store an
# update at the given rate.
_UPLOAD_STALL_SECONDS = 10.0
_MIN_STORED_BYTES_PER_SECOND = 50e6
_MAX_CARRIED_RESTORES = 2
# An update with fewer than steps_per_round steps is short until it has this fraction of a period of training. It has
# the lab's full weight, so the other labs' updates can be clipped to its norm.
_MIN_TRAINING_FRACTION = 1 / 8
# Once a repeated gap has missed a round, the gap after a load counts in full for this many rounds. The cause may have
# been a single pause, so the number is finite, and each further miss multiplies it by the same factor.
_GAP_BACKOFF_FACTOR = 8


@dataclass(frozen=True)
class Schedule:
    """The arguments of Lab that decide when it publishes and waits."""

    steps_per_round: int | None
    overlap: bool
    close_timeout: float | None


class Action(enum.IntEnum):
    """What all ranks do next. Training continues only after CONTINUE."""

    CONTINUE = 0
    WAIT = 1
    PUBLISH = 2
    LOAD = 3
    FAIL = 4


class _Weights(enum.Enum):
    """What the module holds."""

    CERTIFIED = enum.auto()
    """Exactly the base of the round."""
    TRAINED = enum.auto()
    """The base plus local steps."""
    INVALID = enum.auto()
    """Values from which no update may be computed. They are replaced as soon as possible."""


class _State(enum.Enum):
    TRAINING = enum.auto()
    CLOSING = enum.auto()
    """close() has yet to publish the last steps."""
    DRAINING = enum.auto()
    """close() has nothing more to publish."""
    CLOSED = enum.auto()


class Leader:
    """The part of a Lab that exists only on rank 0."""

    def __init__(self, host: HostWeights, waiter: NodeWaiter, schedule: Schedule) -> None:
        self._schedule = schedule
        self._state = _State.TRAINING
        self._round: OpenRound | None = None
        self._weights = _Weights.INVALID
        self._origin: Tensors | None = None  # During a load, the weights since which local progress is kept.
        self._carried: WeightBackup | None = None  # The last snapshot on the present base that was not refused.
        self._restore_count = 0  # since that snapshot
        self._carried_share = 0.0  # The share of the work of unmoved rounds that no aggregate has taken yet.
        self._remainder: Remainder | None = None  # During a load, the clipped work that the parameters keep.
        self._source: WeightBackup | None = None  # During a load, what it takes instead of the base.
        self._step_count = 0  # since the last snapshot
        self._has_new_step = False  # since the last CONTINUE or load
        self._has_step_since_load = False
        self._has_model_moved = False
        self._step_time = self._snapshot_time = self._close_time = time.monotonic()
        self._step_seconds = self._previous_step_seconds = self._max_step_seconds = 0.0
        self._regular_step_seconds = math.inf  # of the last step that did not follow a load
        self._follows_load = False
        self._load_gap_seconds = 0.0  # of the last step that followed a load
        self._gap_round_count, self._last_gap_round = 1, 0  # See _GAP_BACKOFF_FACTOR.
        self._min_publish_time = math.inf  # Set by the first step of each update.
        self._is_first_update = True  # Also after a fault discards all steps.
        self._final_error: Exception | None = None
        self.published_round = 0
        self.follows_refusal = False
        """Whether the update before the present load was invalid or rejected."""
        self.synchronizer = Synchronizer(waiter, host.binding, host.snapshot, overlap=schedule.overlap)

    @property
    def round_number(self) -> int:
        return self._round.number if self._round else 0

    @property
    def shard(self) -> Shard:
        return self._round.shard if self._round else Shard(0, 1)

    @property
    def has_certified_weights(self) -> bool:
        return self._weights == _Weights.CERTIFIED

    def end_step(self, step_count: int | None) -> None:
        """Record a step. Optimizers.register_hooks describes `step_count`."""
        if self._weights == _Weights.CERTIFIED:
            self._weights = _Weights.TRAINED
        step_seconds = self._measure_step()
        if self._round and self._weights == _Weights.TRAINED:
            # The duration of a job's first step may be that of a compilation.
            start_time = time.monotonic() - (0 if self._is_first_update else step_seconds)
            min_training_seconds = _MIN_TRAINING_FRACTION * self._round.period_seconds
            self._min_publish_time = min(self._min_publish_time, start_time + min_training_seconds)
        self._has_new_step = self._has_step_since_load = self.synchronizer.has_new_step = True
        if step_count is not None:
            self._step_count += step_count
            self._previous_step_seconds, self._step_seconds = self._step_seconds, step_seconds
            if not self._follows_load:
                self._regular_step_seconds = step_seconds
            self._follows_load = False
            self._max_step_seconds = max(self._step_seconds, 0.99 * self._max_step_seconds)

    def _measure_step(self) -> float:
        """Return the step's duration in seconds, without a gap after a load that the loop is not known to repeat."""
        seconds = time.monotonic() - self._step_time
        repeats_gap = self.round_number <= self._last_gap_round
        if self._follows_load:  # The loop may have validated or saved the model.
            self._load_gap_seconds = seconds
            return seconds if repeats_gap else min(seconds, self._regular_step_seconds)
        if self._round and not repeats_gap and not self._round.snapshot_taken.is_set():
            min_gap_seconds = max(self._round.period_seconds / 8, self._load_gap_seconds / 2)
            is_similar_gap = min_gap_seconds < seconds < 2 * self._load_gap_seconds
            if is_similar_gap and time.monotonic() >= self._round.last_publish_time:
                self._gap_round_count *= _GAP_BACKOFF_FACTOR
                self._last_gap_round = self._round.number + self._gap_round_count
        return seconds

    def begin_close(self) -> None:
        # A loop that ends at the step that loads a round has asked for no work in that round.
        self._state = _State.CLOSING if self._has_step_since_load else _State.DRAINING
        self._close_time = time.monotonic()

    def choose_action(self) -> Action:
        """Return what to do next, after blocking for at most _WAIT_SECONDS."""
        if self._state != _State.TRAINING:
            return self._choose_closing_action()
        if self._final_error:
            error, self._final_error = self._final_error, None
            raise error
        self._defer_short_update()
        must_wait = self._must_wait()
        if self._weights == _Weights.INVALID and not must_wait:
            return self._start_restore()
        if self._is_update_due():
            return Action.PUBLISH
        if must_wait or self._has_new_step:
            try:
                next_round = self.synchronizer.wait_for_round(self.round_number, _WAIT_SECONDS if must_wait else 0)
            except (RunEndedError, LabRemovedError) as error:
                if not self._round:
                    raise
                self._final_error, self._has_model_moved, self._step_count = error, True, 0
                return self._start_load(_Weights.CERTIFIED)
            if next_round:
                return self._enter_round(next_round)
        if must_wait:
            return Action.WAIT
        self._has_new_step, self._step_time = False, time.monotonic()
        return Action.CONTINUE

    def publish_snapshot(self, has_changed: bool) -> bool:
        """Check the snapshot's provenance, and report whether it is being published."""
        assert self._round
        if self._weights == _Weights.INVALID:
            return False
        if not has_changed:
            logger.debug("round %d: not publishing %d steps without an effect", self._round.number, self._step_count)
            self._step_count = 0
            return False
        logger.debug("round %d: publishing %d steps", self._round.number, self._step_count)
        self._round.step_count, self._step_count = self._step_count, 0
        self._snapshot_time, self.published_round = time.monotonic(), self._round.number
        self._min_publish_time, self._is_first_update = math.inf, False
        if self._state == _State.CLOSING:
            self._state = _State.DRAINING
        self._round.carried_share = self._carried_share
        self._round.snapshot_taken.set()
        return True

    @property
    def base(self) -> Tensors:
        assert self._round
        return self._round.base

    def take_load(self) -> Load:
        origin, source, self._origin, self._source = self._origin, self._source, None, None
        is_closing = self._state != _State.TRAINING
        return Load(self.base, self.has_certified_weights, origin, source, self.follows_refusal, is_closing)

    def invalidate_weights(self, cause: str) -> None:
        """Replace the module's weights by the carried or the certified ones as soon as possible."""
        if self._weights != _Weights.INVALID:
            source = "weights of the last valid update" if self._carried else "certified weights"
            logger.warning("round %d: %s; continuing from the %s", self.round_number, cause, source)
        self._weights, self._step_count, self._min_publish_time = _Weights.INVALID, 0, math.inf
        self._is_first_update |= not self._carried

    def _has_update(self) -> bool:
        """Report whether the round has its update, from this Lab or an earlier one, or is deferred and gets none."""
        assert self._round
        is_skipped = self._round.is_deferred and time.monotonic() >= self._round.last_publish_time
        return self._round.snapshot_taken.is_set() or self._round.was_published or is_skipped

    def _has_unpublished_steps(self) -> bool:
        return self._weights == _Weights.TRAINED and self._step_count > 0

    def _can_publish(self) -> bool:
        assert self._round
        return not self._round.is_paused and not self._has_update() and self._has_unpublished_steps()

    def _has_all_steps(self) -> bool:
        return self._step_count >= (self._schedule.steps_per_round or math.inf)

    def _is_update_short(self) -> bool:
        return not self._has_all_steps() and time.monotonic() < self._min_publish_time

    def _defer_short_update(self) -> None:
        if not self._round or not self._is_first_update:
            return
        is_last_step = self._estimate_next_step_end() >= self._round.publish_time
        if is_last_step and self._can_publish() and self._is_update_short():
            self._round.is_deferred = True
            self._snapshot_time = time.monotonic()  # Overlap lasts for a period from now, as after a snapshot.

    def _is_update_due(self) -> bool:
        if not self._round or not self._can_publish():
            return False
        if self._is_update_short() and self._is_first_update:
            return False
        if not self._has_new_step:
            # The loop may end at this load, so it publishes only if another step would miss the round. A single long
            # step may have been a pause.
            step_seconds = min(self._step_seconds, self._previous_step_seconds)
            return time.monotonic() + step_seconds >= self._round.last_publish_time
        if self._is_update_short():
            return self._estimate_next_step_end() >= self._round.last_publish_time
        return self._has_all_steps() or self._estimate_next_step_end() >= self._round.publish_time

    def _estimate_next_step_end(self) -> float:
        assert self._round
        # The decaying maximum allows for a periodic slow step, such as one with an evaluation. It is capped, because
        # after one long pause the following rounds would otherwise publish at their first step.
        next_step_seconds = max(self._step_seconds, min(self._max_step_seconds, self._round.period_seconds / 8))
        return time.monotonic() + next_step_seconds

    def _must_wait(self) -> bool:
        if not self._round:
            return True
        if self._round.is_paused:
            # The step that loaded the round returns, so that a loop that has reached its end can close.
            return self._has_new_step
        if not self._has_update():
            return False
        # The next round's update may be due at its first step, so a deferred round trains until _min_publish_time.
        is_deferred = self._round.is_deferred and self._is_first_update
        must_train = is_deferred and time.monotonic() + self._step_seconds < self._min_publish_time
        if not (self._schedule.overlap or must_train) or self._weights == _Weights.INVALID:
            return True
        # Steps on a stale model are bounded, so that a stalled network does not produce an oversized update.
        if self._schedule.steps_per_round and 2 * self._step_count >= self._schedule.steps_per_round - 1:
            return True
        return time.monotonic() - self._snapshot_time >= self._round.period_seconds

    def _choose_closing_action(self) -> Action:
        assert self._round
        if self._state == _State.CLOSED:
            return self._check_final_weights()
        must_publish = self._state == _State.CLOSING and self._can_publish()
        must_wait = not must_publish and time.monotonic() < self._get_close_deadline()
        if not must_wait and self._round.snapshot_taken.is_set():
            must_wait = not self._round.retain_base()
        try:
            next_round = self.synchronizer.wait_for_round(self.round_number, _CLOSE_WAIT_SECONDS if must_wait else 0)
        except (RunEndedError, LabRemovedError) as error:
            if self._has_unpublished_steps():
                logger.warning("dropping %d steps, because %s", self._step_count, error)
            self._state = _State.CLOSED
            return self._start_load(_Weights.CERTIFIED)
        if next_round:
            return self._enter_round(next_round)
        if must_wait:
            return Action.WAIT
        if self._round.is_deferred and not self._round.snapshot_taken.is_set():
            must_publish = self._has_unpublished_steps()  # The timeout has expired before the next round.
        return Action.PUBLISH if must_publish else self._finish_close()

    def _get_close_deadline(self) -> float:
        """Return the time until which close() waits for the next round."""
        assert self._round
        is_uploading, timeout = self._round.snapshot_taken.is_set(), self._schedule.close_timeout
        awaits_round = is_uploading or (self._has_update() and self._has_unpublished_steps())
        if not awaits_round and self._round.confirmation_time >= self._close_time:
            return -math.inf
        start_time = max(self._close_time, self._snapshot_time)
        is_sending = is_uploading and self._round.upload_end_time == math.inf
        was_due = not is_uploading or self._snapshot_time < self._close_time
        if timeout is None and awaits_round and was_due:
            # The deadline is at most one period away, and the transfers may need another.
            timeout = 2 * self._round.period_seconds + 2 * _NEAR_DEADLINE_SECONDS
        elif timeout is None:
            is_near = awaits_round and self._round.publish_time - start_time <= _NEAR_DEADLINE_SECONDS
            is_transferring = is_sending or self._round.is_superseded
            timeout = 2 * _NEAR_DEADLINE_SECONDS if is_near or is_transferring else _SHORT_CLOSE_SECONDS
        if is_sending:  # A node that refuses every attempt has one period.
            return max(start_time + timeout, min(self._get_stall_time(), start_time + self._round.period_seconds))
        return max(start_time, self._round.upload_end_time if is_uploading else 0) + timeout

    def _get_stall_time(self) -> float:
        """Return the time at which the upload counts as stalled."""
        assert self._round
        progress_time = self._snapshot_time
        if (update := self._round.update) is not None:
            progress_time = max(progress_time, update.read_time + len(update) / _MIN_STORED_BYTES_PER_SECOND)
        return progress_time + _UPLOAD_STALL_SECONDS

    def _finish_close(self) -> Action:
        assert self._round
        self._state, number = _State.CLOSED, self._round.number
        self.follows_refusal = self._round.was_refused
        if self._round.snapshot_taken.is_set():
            is_sent = self._round.was_uploaded
            self._step_count += 0 if is_sent else self._round.step_count
            outcome = "`jinhollow model export` writes its model later" if is_sent else "the node has not taken it"
            logger.warning("round %d: closing before the round of the last update has ended; %s", number, outcome)
        elif self._round.confirmation_time < self._close_time and (
            self._round.is_superseded or time.monotonic() - self._round.confirmation_time > 2 * _WAIT_SECONDS
        ):
            logger.warning("round %d: closing without the node's confirmation that no newer model exists", number)
        if self._has_unpublished_steps():
            logger.warning("round %d: closing with %d steps that are not published", number, self._step_count)
        if (self._weights != _Weights.TRAINED and not self._carried) or self._has_model_moved:
            return self._start_load(_Weights.CERTIFIED)
        if self._round.was_refused:
            self.invalidate_weights("the last update was refused")
        if self._weights == _Weights.TRAINED:
            return self._start_load(_Weights.TRAINED)  # It finds values that are not finite.
        return self._start_load(_Weights.TRAINED if self._carried else _Weights.CERTIFIED, self._carried)

    def _check_final_weights(self) -> Action:
        if self._weights == _Weights.INVALID:
            return self._start_load(_Weights.TRAINED if self._carried else _Weights.CERTIFIED, self._carried)
        if self._weights == _Weights.TRAINED:
            logger.warning(
                "round %d: the certified model has not moved since training began, "
                "so the module keeps this lab's own weights, which are not certified",
                self.round_number,
            )
        return Action.CONTINUE

    def _enter_round(self, next_round: OpenRound) -> Action:
        previous, self._round, self._has_step_since_load = self._round, next_round, False
        if next_round.is_paused:
            logger.warning("round %d: the labs have paused the run; training waits until it resumes", next_round.number)
        if previous is None:
            self._snapshot_time = time.monotonic()
            return self._start_load(_Weights.CERTIFIED)
        if previous.has_deferred_steps:
            logger.info("round %d: training began too late; its steps go into the next update", previous.number)
            self._has_step_since_load = True  # The deferred steps belong to next_round, so close() publishes them.
            self._step_count += previous.step_count
            if self._state == _State.DRAINING:
                self._state = _State.CLOSING
        self.follows_refusal = previous.was_refused
        has_moved = next_round.model_hash != previous.model_hash
        self._has_model_moved |= has_moved
        is_rolled_back = next_round.rollback_round >= previous.number  # The restored model may be previous.base.
        if has_moved or is_rolled_back:
            self._carried, self._carried_share = None, 0
        elif previous.snapshot_taken.is_set():
            self._carried_share = 1
            self._update_carried_weights(previous)
        # Weights that continue a refused update would carry a divergence into every later round. A rollback
        # discards all steps that precede it.
        if self._weights == _Weights.TRAINED and not previous.was_refused and not is_rolled_back:
            if not has_moved:
                # The next update is again the base minus the weights, so it replaces the one that had no effect.
                return self._start_load(_Weights.TRAINED)
            # Steps that missed their round are dropped, since they are relative to an earlier model.
            keeps_all_steps = previous.was_published or previous.has_deferred_steps
            has_update = previous.snapshot_taken.is_set() or keeps_all_steps
            if self._step_count and has_update:
                self._origin = previous.base if keeps_all_steps else self.synchronizer.snapshot
                return self._start_load(_Weights.TRAINED)
        if self._has_unpublished_steps():
            logger.warning("round %d: dropping %d steps that are not in its model", previous.number, self._step_count)
        self._step_count, self._min_publish_time = 0, math.inf
        return self._start_restore()

    def _update_carried_weights(self, unmoved_round: OpenRound) -> None:
        """Back up the snapshot of `unmoved_round`, so that a fault in a later round does not discard its work."""
        number, snapshot = unmoved_round.number, self.synchronizer.snapshot
        if unmoved_round.was_refused or not all(map(is_finite, snapshot.values())):
            return
        self._carried, self._restore_count = None, 0
        try:
            self._carried = WeightBackup(snapshot)
        except OSError as error:
            logger.warning(
                "round %d: cannot back up the weights in TMPDIR, so a fault discards them: %s", number, error
            )

    def _start_restore(self) -> Action:
        """Load the carried weights, or the certified ones if there are none."""
        if self._carried and self._restore_count < _MAX_CARRIED_RESTORES:
            self._restore_count += 1
            return self._start_load(_Weights.TRAINED, self._carried)
        if self._carried:
            logger.warning(
                "round %d: dropping the work of the earlier rounds, which may cause the faults", self.round_number
            )
            self._carried = None
        return self._start_load(_Weights.CERTIFIED)

    def _start_load(self, result: _Weights, source: WeightBackup | None = None) -> Action:
        self._weights, self._has_new_step, self._source = result, False, source
        self._follows_load = True
        if result == _Weights.CERTIFIED:
            self._carried_share = 0
        return Action.LOAD
