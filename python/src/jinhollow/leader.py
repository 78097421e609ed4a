"""Connects the Schedule and the WeightState to the clock, the synchronizer and the host's copies, on rank 0."""

import time

from jinhollow.backup import WeightBackup
from jinhollow.exchange import HostWeights, Load
from jinhollow.reporter import logger
from jinhollow.schedule import Action, Options, Schedule
from jinhollow.synchronizer import Synchronizer
from jinhollow.tensors import Tensors, is_finite
from jinhollow.termination import watcher
from jinhollow.waiter import NodeWaiter
from jinhollow.weightstate import Source, WeightState

# The leader waits in slices, so that no collective operation of another rank times out, and SIGTERM is noticed.
_WAIT_SECONDS = 0.1


class Leader:
    """Only the training thread calls it."""

    def __init__(self, host: HostWeights, waiter: NodeWaiter, options: Options, *, counts_steps: bool) -> None:
        self.weights = WeightState()
        self.schedule = Schedule(options, self.weights)
        self.base: Tensors = {}
        self._previous_base: Tensors | None = None  # until the load that follows the end of its round
        self._snapshot = host.snapshot
        self._backup: WeightBackup | None = None
        waiter.is_starting = False
        self.synchronizer = Synchronizer(waiter, host.binding, host.snapshot, counts_steps=counts_steps)

    def record_step(self, step_count: int | None) -> None:
        self.synchronizer.step_time = now = time.monotonic()
        self.schedule.record_step(now, step_count)

    def begin_close(self) -> None:
        self.schedule.begin_close(time.monotonic())

    def begin_termination(self) -> None:
        self.schedule.begin_termination(time.monotonic())
        if self.schedule.submission:  # An exception may have interrupted submit_snapshot. A duplicate is ignored.
            self.synchronizer.submit_snapshot(self.schedule.submission)

    def choose_action(self) -> Action:
        """Return what to do next, after blocking for at most _WAIT_SECONDS, or for the rest of a write to the base."""
        if self.weights.pending_source:
            self.weights.invalidate_weights("a load was interrupted")
            self.end_load()
        view, base = self.synchronizer.latest
        if self.schedule.must_back_up_snapshot(view):
            self._back_up_snapshot()
        action = self.schedule.choose_action(time.monotonic(), view)
        if view is self.schedule.view and base is not self.base:
            self._previous_base, self.base = self.base, base
        if action == Action.FAIL:
            assert view.error
            raise view.error
        if action == Action.RETAIN_BASE:
            self.synchronizer.retain_base()
        elif action == Action.WAIT:
            self.synchronizer.wait_for_change(view, _WAIT_SECONDS)
        return action

    def finish_upload(self) -> None:
        """Terminate without reading or writing the module, whose shards are unavailable."""
        if self.weights.has_unpublished_steps:
            logger.warning("dropping %d steps: an exception has interrupted a sharded model", self.weights.step_count)
        self.weights.forget_steps()
        self.begin_termination()
        while self.choose_action() == Action.WAIT:
            watcher.record_progress()
        self.synchronizer.stop(timeout=1)

    def submit_snapshot(self, has_changed: bool) -> bool:
        """Complete Action.PUBLISH, and report whether the snapshot is being published."""
        if submission := self.schedule.record_snapshot(time.monotonic(), has_changed=has_changed):
            logger.debug("round %d: publishing %d steps", submission.round_number, submission.step_count)
            self.synchronizer.submit_snapshot(submission)
        return submission is not None

    def describe_load(self) -> Load:
        source = self.weights.pending_source
        origins = {Source.STEPS_SINCE_SNAPSHOT: self._snapshot, Source.STEPS_SINCE_PREVIOUS_BASE: self._previous_base}
        assert source
        return Load(
            base=self.base,
            is_certified=source == Source.BASE,
            origin=origins.get(source),
            backup=self._backup if source == Source.BACKUP else None,
            follows_refusal=self.schedule.follows_refusal,
        )

    def end_load(self) -> None:
        self.weights.end_load()
        self._previous_base, self._backup = None, self._backup if self.weights.has_backup else None

    def _back_up_snapshot(self) -> None:
        try:
            if all(map(is_finite, self._snapshot.values())):
                self._backup, self.weights.has_backup = None, False  # Only one file exists at a time.
                self._backup = WeightBackup(self._snapshot)
                self.weights.record_backup()
        except OSError as error:
            logger.warning("cannot back up the weights in TMPDIR, so a fault discards them: %s", error)
