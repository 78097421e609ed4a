"""Decides when a Lab publishes, waits and loads. It reads no clock, does no I/O and touches no tensor."""

import copy
import enum
import math
from collections.abc import Mapping
from dataclasses import dataclass

from jinhollow.errors import FinalError
from jinhollow.estimates import StepEstimate
from jinhollow.messages import NodeView, Round, Submission, UploadState
from jinhollow.reporter import logger
from jinhollow.weightstate import Contents, Ending, WeightState

# An update with fewer than steps_per_round steps is short until it has this fraction of a cycle of training. It would
# have the lab's full weight, so the other labs' updates could be clipped to its norm.
_MIN_TRAINING_FRACTION = 1 / 3
# By default close() waits for the round of its own update if the deadline is this near. Otherwise it waits only for
# labs whose jobs end at the same time, and does not hold the GPUs for the rest of a long period.
_NEAR_DEADLINE_SECONDS = 150.0
_SHORT_CLOSE_SECONDS = 15.0
# Beyond its timeout, close() waits for an upload only while that makes progress.
_UPLOAD_STALL_SECONDS = 10.0
# After SIGTERM: the same, and the time that steps wait for a round that can take them.
_TERMINATION_SECONDS = 3.0
_MAX_CONFIRMATION_AGE_SECONDS = 2.0
# The audit accepts any norm, so an update that keeps less of it counts as refused: it may be a divergence.
_MIN_CLIP_FACTOR = 1 / 32
# close() publishes in this many rounds after its first: one for the steps that wait for it, and one after a loss.
_MAX_CLOSING_ROUND_COUNT = 2
_MAX_TOKEN_COUNT = 2**40  # The node refuses an update with more.


@dataclass(frozen=True)
class Options:
    """The arguments of Lab that decide when it publishes and waits."""

    steps_per_round: int | None
    overlap: bool
    close_timeout: float | None


class Action(enum.IntEnum):
    """What all ranks do next. Training continues only after CONTINUE."""

    CONTINUE = 0
    WAIT = 1
    PUBLISH = 2
    """Take a snapshot, and call record_snapshot."""
    LOAD = 3
    """Write WeightState.pending_sources, and call end_load."""
    BACK_UP = 4
    """Save the snapshot, which only this lab keeps and a fault would discard, and call record_backup."""
    FAIL = 5
    """Raise NodeView.error."""


class Phase(enum.Enum):
    TRAINING = enum.auto()
    ENDING = enum.auto()
    """The last model is being loaded, because the run has ended or the lab is removed."""
    CLOSING = enum.auto()
    """close() has yet to publish the last steps."""
    DRAINING = enum.auto()
    """close() has nothing more to publish."""
    CLOSED = enum.auto()


class Update(enum.Enum):
    """The state of the present round's update."""

    PENDING = enum.auto()
    DEFERRED = enum.auto()
    """It was short when it was due. It may still be complete by NodeView.last_publish_time."""
    SKIPPED = enum.auto()
    """It was not complete by then."""
    SUBMITTED = enum.auto()
    FOREIGN = enum.auto()
    """Another trainer process has published it."""


class Schedule:
    """`now` is always a value of the clock of the NodeView."""

    def __init__(self, options: Options, fragment_count: int) -> None:
        self.phase, self.update = Phase.TRAINING, Update.PENDING
        self.view = NodeView()
        """The last view of the present round."""
        self.submission: Submission | None = None
        """The last one, which may be that of an earlier round."""
        self.follows_refusal = False
        """Whether the update before the present load was invalid, or clipped below _MIN_CLIP_FACTOR."""
        self.is_evaluation_slow = False
        """Whether a load since the last update has left its round no time for training."""
        self._options, self.weights, self._steps = options, WeightState(fragment_count), StepEstimate()
        self._step_start_time: float | None = None
        self._has_stepped = False
        self._partial_seconds = 0.0  # of the steps that await a later optimizer's
        self._has_new_step = False  # since the last CONTINUE or load
        self._has_round_work = False  # Whether the loop has asked for work in the present round.
        self._backup_round, self._was_deferred = 0, False  # The latter describes `submission`.
        self._snapshot_time = self._close_time = self._termination_time = self._load_time = math.inf
        self._cycle_start_round = 1  # Training has last started from the certified weights in it, except to join.
        self._closing_round_count, self._closing_upload_seconds = 0, 0.0  # of the rounds that close() has left
        self._dropped_counts: list[int] = []  # by fragment, before closing

    @property
    def round(self) -> Round:
        assert self.view.round
        return self.view.round

    @property
    def has_dropped_last_steps(self) -> bool:
        """Whether every fragment has dropped steps since closing began."""
        entries = zip(self.weights.fragments, self._dropped_counts, strict=False)
        return bool(self._dropped_counts) and all(fragment.dropped_step_count > count for fragment, count in entries)

    def record_step(self, now: float, step_count: int | None) -> None:
        """Optimizers.register_hooks describes `step_count`."""
        seconds = 0.0
        if self._step_start_time is not None:
            self._partial_seconds, self._step_start_time = self._partial_seconds + now - self._step_start_time, now
        if step_count is not None and self._step_start_time is not None:
            is_late = self.update != Update.SUBMITTED and now >= self.view.last_publish_time
            seconds, self._partial_seconds = self._partial_seconds, 0
            seconds = self._steps.record_step(seconds, self.round.number, self.round.period_seconds, is_late=is_late)
            seconds = seconds if self._has_stepped else 0  # A job's first step may include a compilation.
            self._has_stepped = True
        self.weights.record_steps(step_count or 0, seconds and seconds / self.round.period_seconds)
        self._has_new_step = self._has_round_work = True

    def record_snapshot(self, now: float, report: Mapping[str, float], *, has_changed: bool) -> Submission | None:
        """Return the message for the synchronizer, or None if the snapshot is invalid or equals the base."""
        index, self.is_evaluation_slow = self.round.fragment_index, False
        if self.weights.contents == Contents.INVALID or not has_changed:
            self.weights.record_unchanged_snapshot(index)
            return None
        token_count = int(report.get("tokens", 0)) + self.weights.carried_token_count
        report = {name: value for name, value in report.items() if name != "tokens"}
        report |= {"tokens": token_count} if 0 < token_count <= _MAX_TOKEN_COUNT else {}
        self.submission = Submission(self.round.number, self.weights.fragments[index].step_count, report)
        self._was_deferred = self.update != Update.PENDING
        self.update, self._snapshot_time = Update.SUBMITTED, now
        self.weights.record_snapshot(index, int(report.get("tokens", 0)))
        if self.phase == Phase.CLOSING:
            self.phase = Phase.DRAINING
        return self.submission

    def end_load(self, now: float) -> None:
        is_slow = now - self._load_time >= self.round.period_seconds / 2 and now >= self.view.last_publish_time
        self.is_evaluation_slow |= is_slow and not self.round.is_paused
        self.weights.end_load()

    def begin_close(self, now: float) -> None:
        """A call after the end repeats the last load, which undoes any later edit."""
        if self._termination_time < math.inf:
            return
        if self.phase == Phase.CLOSED:
            is_certified = self.weights.contents == Contents.CERTIFIED
            return self.weights.start_base_load() if is_certified else self.weights.start_final_load()
        self._dropped_counts = [fragment.dropped_step_count for fragment in self.weights.fragments]
        # A loop that ends at the step that loads a round has asked for no work in that round.
        self.phase, self._close_time = Phase.CLOSING if self._has_round_work else Phase.DRAINING, now

    def begin_termination(self, now: float) -> None:
        """Like begin_close, which it may follow, but publish all steps and do not wait for their round.

        A call after the end repeats the last load, which drops any later steps.
        """
        if self.phase == Phase.CLOSED and self.view.round:
            self.weights.start_final_load()
        elif self.weights.has_skipped_write:  # A further load would rebase the model from a base that it never had.
            self.weights.invalidate_weights("the publication has failed after the next round had opened")
        self._dropped_counts = self._dropped_counts or [one.dropped_step_count for one in self.weights.fragments]
        self._close_time, self._termination_time = min(now, self._close_time), now
        if self.phase in (Phase.TRAINING, Phase.ENDING):
            self.phase = Phase.CLOSING if self.view.round else Phase.CLOSED

    def record_backup(self, *, is_saved: bool) -> None:
        self._backup_round = self.round.number
        if is_saved:
            self.weights.record_backup(self.round.fragment_index)

    def choose_action(self, now: float, view: NodeView) -> Action:
        if self.weights.pending_sources:  # An exception has interrupted it.
            return Action.LOAD
        if not self._has_next_round(view):
            self.view = view
        if self.update == Update.SUBMITTED and self.phase != Phase.CLOSED and self._is_update_foreign(view):
            self._withdraw_snapshot()
        if self.phase == Phase.TRAINING:
            action = self._choose_training_action(now, view)
        elif self.phase == Phase.ENDING:
            self.phase, action = Phase.TRAINING, Action.FAIL
        else:
            action = (
                self._check_final_weights() if self.phase == Phase.CLOSED else self._choose_closing_action(now, view)
            )
        if action == Action.LOAD:
            self._has_new_step, self._steps.follows_load, self._load_time = False, True, now
        elif action == Action.CONTINUE:
            self._has_new_step, self._step_start_time = False, now
        return action

    def _is_update_foreign(self, view: NodeView) -> bool:
        """Report whether the node has an update for the present round that cannot be this process's."""
        upload, result = view.find_upload(self.round.number), view.find_result(self.round.number)
        if upload and upload.state != UploadState.NOT_STORED:
            return upload.state == UploadState.ALREADY_PUBLISHED
        return bool(result and result.accepted)

    def _withdraw_snapshot(self) -> None:
        # KeyboardInterrupt must find either the whole transition or none of it.
        weights, phase = copy.deepcopy(self.weights), Phase.CLOSING if self.phase == Phase.DRAINING else self.phase
        weights.withdraw_snapshot(self.round.fragment_index)
        self.weights, self.update, self.phase = weights, Update.FOREIGN, phase

    def _has_next_round(self, view: NodeView) -> bool:
        return view.round is not None and (self.view.round is None or view.round.number > self.round.number)

    def _choose_training_action(self, now: float, view: NodeView) -> Action:
        self._defer_short_update(now)
        must_wait = self._must_wait(now)
        # Every load is followed by a step, even if the next model has arrived during a long evaluation.
        if (must_wait or self._has_new_step) and self._has_next_round(view):
            return self._enter_round(now, view)
        if (must_wait or self._has_new_step) and view.error:
            if not self.view.round or not isinstance(view.error, FinalError):
                return Action.FAIL
            self.phase = Phase.ENDING
            self._start_last_load(view)
            return Action.LOAD
        if must_wait:
            return Action.WAIT
        if self.weights.contents == Contents.INVALID:
            self.weights.start_restore()
            self._cycle_start_round = self.round.number
            return Action.LOAD
        return Action.PUBLISH if self._is_update_due(now) else Action.CONTINUE

    def _can_publish(self) -> bool:
        is_open = self.update in (Update.PENDING, Update.DEFERRED)
        return is_open and self.weights.has_unpublished_steps and not self.round.is_paused

    def _has_earlier_work(self) -> bool:
        """Report whether the round can take steps that its base lacks, even if no step has followed the last snapshot."""
        is_open = self.update == Update.PENDING and not self.round.is_paused
        step_count = self.weights.fragments[self.round.fragment_index].local_step_count
        return is_open and self.weights.contents == Contents.TRAINED and step_count > 0

    def _has_all_steps(self) -> bool:
        return self.weights.step_count >= (self._options.steps_per_round or math.inf)

    def _is_update_short(self) -> bool:
        cycle_periods = min(self.round.number - self._cycle_start_round + 1, len(self.weights.fragments))
        periods = self.weights.fragments[self.round.fragment_index].training_periods
        return not self._has_all_steps() and round(periods / cycle_periods - _MIN_TRAINING_FRACTION, 9) < 0

    def _is_last_step(self, now: float) -> bool:
        return now + self._steps.estimate_max_seconds(self.round.period_seconds) >= self.view.publish_time

    def _defer_short_update(self, now: float) -> None:
        if (
            self.update == Update.PENDING
            and self._can_publish()
            and self._is_update_short()
            and self._is_last_step(now)
        ):
            self.update = Update.DEFERRED
        if self.update == Update.DEFERRED and now >= self.view.last_publish_time:
            self.update, self._snapshot_time = Update.SKIPPED, now  # Overlap lasts for a period from now.

    def _is_update_due(self, now: float) -> bool:
        if not self._can_publish() or self._is_update_short():
            return False
        if self._has_new_step:
            return self._has_all_steps() or self._is_last_step(now)
        # The loop may end at this load, so it publishes only if another step would miss the round.
        return now + self._steps.estimate_min_seconds() >= self.view.last_publish_time

    def _must_wait(self, now: float) -> bool:
        if not self.view.round:
            return True
        if self.round.is_paused:
            return self._has_new_step  # The step that loaded the round returns, so that a loop at its end can close.
        if self.update in (Update.PENDING, Update.DEFERRED):
            return False
        # The next round's update may be due at its first step, so a skipped update trains until it is not short.
        must_train = self.update == Update.SKIPPED and self._is_update_short()
        if not (self._options.overlap or must_train) or self.weights.contents == Contents.INVALID:
            return True
        # Steps on a stale model are bounded, so that a stalled network does not produce an oversized update.
        if self._options.steps_per_round and 2 * self.weights.step_count >= self._options.steps_per_round - 1:
            return True
        return now - self._snapshot_time >= self.round.period_seconds

    def _was_refused(self, view: NodeView) -> bool:
        upload = view.find_upload(self.round.number)
        is_invalid = upload is not None and upload.state == UploadState.INVALID
        result = view.find_result(self.round.number)
        return is_invalid or bool(result and self.update == Update.SUBMITTED and result.clip_factor < _MIN_CLIP_FACTOR)

    def _has_moved_model(self, view: NodeView) -> bool:
        result = view.find_result(self.round.number)
        return bool(self.update == Update.SUBMITTED and result and result.accepted and result.model_moved)

    def _classify_ending(self, view: NodeView) -> Ending:
        assert view.round
        if self._was_refused(view) or view.round.rollback_round >= self.round.number:
            return Ending.DISCARDED
        if self.update != Update.SUBMITTED:
            return Ending.MISSED if self.update == Update.PENDING else Ending.POSTPONED
        # The upload's outcome proves nothing: a stored update counts even if its response or its node is lost.
        if not (result := view.find_result(self.round.number)):
            return Ending.UNKNOWN
        if result.accepted:
            return Ending.SUBMITTED if result.model_moved else Ending.UNMOVED
        return Ending.POSTPONED if self._was_deferred else Ending.MISSED

    def _must_back_up_snapshot(self, view: NodeView) -> bool:
        assert view.round
        index, upload = self.round.fragment_index, view.find_upload(self.round.number)
        # The node has not checked the values of a late update.
        is_valid = upload and upload.state == UploadState.QUEUED and self._classify_ending(view) != Ending.DISCARDED
        return bool(is_valid) and view.round.base_hashes[index] == self.round.base_hashes[index]

    def _enter_round(self, now: float, view: NodeView) -> Action:
        assert view.round
        ending, index, is_rolled_back = Ending.MISSED, 0, False
        if self.view.round:
            if self._backup_round < self.round.number and self._must_back_up_snapshot(view):
                return Action.BACK_UP
            ending, is_rolled_back = self._classify_ending(view), view.round.rollback_round >= self.round.number
            self.follows_refusal, index = self._was_refused(view), self.round.fragment_index
        # KeyboardInterrupt must find either the whole transition or none of it.
        weights, update = copy.deepcopy(self.weights), Update.FOREIGN if view.round.was_published else Update.PENDING
        is_restored = self.view.round and (weights.contents == Contents.INVALID or ending == Ending.DISCARDED)
        if is_rolled_back and self._has_moved_model(view):  # The rollback is that of a later round.
            weights.record_publication(index)
        weights.adopt_bases(view.round.base_hashes, index, ending, is_rolled_back=is_rolled_back)
        # Steps that were meant for the last round belong to this one, so close() publishes them.
        is_carried = ending in (Ending.MISSED, Ending.POSTPONED) and weights.has_unpublished_steps
        self._has_round_work = is_carried and not self.round.was_published
        if self._has_round_work:
            cause = "was too short" if ending == Ending.POSTPONED else "has missed its round"
            cause = "has followed that of another process" if self.update == Update.FOREIGN else cause
            logger.info("round %d: the update %s; its steps go into the next one", self.round.number, cause)
        if self.phase in (Phase.CLOSING, Phase.DRAINING):
            self._enter_closing_round(now, view)
        self._cycle_start_round = view.round.number if is_restored else self._cycle_start_round
        self.weights, self.view, self.update, self._snapshot_time = weights, view, update, now
        if view.round.is_paused:
            logger.warning("round %d: the labs have paused the run; training waits until it resumes", view.round.number)
        return Action.LOAD

    def _enter_closing_round(self, now: float, view: NodeView) -> None:
        self._closing_upload_seconds += self._measure_closing_upload(now, view)
        self._closing_round_count += 1
        is_repeatable = self._closing_round_count <= _MAX_CLOSING_ROUND_COUNT and not self._has_timed_out(now)
        if self._closing_round_count > 1 and not is_repeatable:
            self.phase = Phase.DRAINING
        elif self._has_round_work:
            self.phase = Phase.CLOSING

    def _measure_closing_upload(self, now: float, view: NodeView) -> float:
        """Return the seconds for which the present round's upload has lasted since close() began."""
        if self.update != Update.SUBMITTED:
            return 0
        upload = view.find_upload(self.round.number)
        end_time = upload.time if upload and upload.state != UploadState.SENDING else now
        return max(end_time - max(self._close_time, self._snapshot_time), 0)

    def _has_timed_out(self, now: float) -> bool:
        timeout = self._options.close_timeout
        return timeout is not None and now - self._close_time - self._closing_upload_seconds >= timeout

    def _needs_next_round(self, now: float) -> bool:
        """Report whether close() loads another model. If `evaluate` outlasts a round, there always is one."""
        if self._closing_round_count == 0 or self.update != Update.PENDING:
            return True
        has_steps = self.phase == Phase.CLOSING and self.weights.has_unpublished_steps
        return not self._has_timed_out(now) and (has_steps or self.view.confirmation_time < self._close_time)

    def _start_last_load(self, view: NodeView) -> None:
        """Load the bases, because no further round follows."""
        if self._has_moved_model(view):
            self.weights.record_publication(self.round.fragment_index)
        self.weights.start_base_load()

    def _choose_closing_action(self, now: float, view: NodeView) -> Action:
        if self._has_next_round(view) and self._needs_next_round(now):
            return self._enter_round(now, view)
        if self._has_next_round(view):
            self._finish_close(now)
            return Action.LOAD
        if view.error and not isinstance(view.error, FinalError):
            return Action.FAIL
        if view.error:
            if self.weights.has_unpublished_steps:
                logger.warning("the last steps cannot be published, because %s", view.error)
            self.phase = Phase.CLOSED
            self._start_last_load(view)
            return Action.LOAD
        is_terminating = self._termination_time < math.inf
        if self.phase == Phase.CLOSING and (self._can_publish() or (is_terminating and self._has_earlier_work())):
            return Action.PUBLISH
        must_wait = now < (self._get_termination_deadline() if is_terminating else self._get_close_deadline())
        if self.update == Update.SKIPPED and self.weights.has_unpublished_steps and (is_terminating or not must_wait):
            return Action.PUBLISH  # The deadline may be later than the advice.
        if must_wait:
            return Action.WAIT
        self._finish_close(now)
        return Action.LOAD

    def _get_stall_time(self, stall_seconds: float) -> float:
        """Return the time until which an upload in progress is awaited regardless of any timeout."""
        upload = self.view.find_upload(self.round.number)
        if self.update != Update.SUBMITTED or (upload and upload.state != UploadState.SENDING):
            return -math.inf
        stall_time = max(self._snapshot_time, upload.time if upload else 0) + stall_seconds
        # A node that refuses every attempt has one period.
        return min(stall_time, max(self._close_time, self._snapshot_time) + self.round.period_seconds)

    def _get_termination_deadline(self) -> float:
        upload = self.view.find_upload(self.round.number)
        is_late = upload is not None and upload.state in (UploadState.LATE, UploadState.NOT_STORED)
        awaits_round = is_late or (self.phase == Phase.CLOSING and self.weights.has_unpublished_steps)
        deadline = self._termination_time + _TERMINATION_SECONDS if awaits_round else -math.inf
        return max(deadline, self._get_stall_time(_TERMINATION_SECONDS))

    def _get_close_deadline(self) -> float:
        """Return the time until which close() waits for the next round."""
        is_submitted, timeout = self.update == Update.SUBMITTED, self._options.close_timeout
        has_waiting_steps = self.update in (Update.SKIPPED, Update.FOREIGN) and self.weights.has_unpublished_steps
        awaits_round = is_submitted or has_waiting_steps
        if not awaits_round and self.view.confirmation_time >= self._close_time:
            return -math.inf
        start_time = max(self._close_time, self._snapshot_time) if is_submitted else self._close_time
        stall_time = self._get_stall_time(_UPLOAD_STALL_SECONDS)
        if timeout is not None:  # It is for all rounds together. stall_time covers an upload that has not ended.
            upload_seconds = self._closing_upload_seconds + self._measure_closing_upload(start_time, self.view)
            return max(self._close_time + timeout + upload_seconds, stall_time)
        if awaits_round and (not is_submitted or self._snapshot_time < self._close_time):
            # The deadline is at most one period away, and the transfers may need another.
            timeout = 2 * self.round.period_seconds + 2 * _NEAR_DEADLINE_SECONDS
        else:
            is_near = awaits_round and self.view.publish_time - start_time <= _NEAR_DEADLINE_SECONDS
            is_transferring = stall_time > -math.inf or self.view.is_superseded
            timeout = 2 * _NEAR_DEADLINE_SECONDS if is_near or is_transferring else _SHORT_CLOSE_SECONDS
        if (upload := self.view.find_upload(self.round.number)) and upload.state != UploadState.SENDING:
            start_time = max(start_time, upload.time)
        return max(start_time + timeout, stall_time)

    def _finish_close(self, now: float) -> None:
        self.phase, self.follows_refusal = Phase.CLOSED, self._was_refused(self.view)
        number, step_count = self.round.number, self.weights.step_count
        if self.update == Update.SUBMITTED:
            assert self.submission
            upload = self.view.find_upload(number)
            is_queued = upload is not None and upload.state == UploadState.QUEUED
            step_count += 0 if is_queued else self.submission.step_count
            if is_queued:
                self.weights.record_publication(self.round.fragment_index)
            outcome = "`jinhollow model export` writes its model later" if is_queued else "the node has not taken it"
            logger.warning("round %d: closing before the round of the last update has ended; %s", number, outcome)
        elif self.view.confirmation_time < self._close_time and (
            self.view.is_superseded or now - self.view.confirmation_time > _MAX_CONFIRMATION_AGE_SECONDS
        ):
            logger.warning("round %d: closing without the node's confirmation that no newer model exists", number)
        if step_count:
            logger.warning("round %d: closing with %d steps that are not published", number, step_count)
        if self.follows_refusal:
            self.weights.invalidate_weights("the last update was refused")
        self.weights.start_final_load()

    def _check_final_weights(self) -> Action:
        if self.view.round and (self._has_new_step or self.weights.contents == Contents.INVALID):
            self.weights.start_final_load()
            return Action.LOAD
        if self.weights.contents == Contents.TRAINED:
            logger.warning(
                "round %d: the certified model has not moved since training began, "
                "so the module keeps this lab's own weights, which are not certified",
                self.round.number,
            )
        return Action.CONTINUE
