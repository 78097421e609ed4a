"""Connects the Schedule to the clock and the synchronizer, on rank 0."""

import time

from jinhollow.exchange import Load
from jinhollow.reporter import logger
from jinhollow.schedule import Action, Schedule
from jinhollow.synchronizer import Synchronizer

# The leader waits in slices, so that no collective operation of another rank times out, and SIGTERM is noticed.
_WAIT_SECONDS = 0.1


class Leader:
    """Only the thread that holds the WeightLock calls it."""

    def __init__(self, schedule: Schedule, synchronizer: Synchronizer) -> None:
        self.schedule, self.synchronizer = schedule, synchronizer

    def record_step(self, step_count: int | None) -> None:
        self.synchronizer.step_time = now = time.monotonic()
        self.schedule.record_step(now, step_count)

    def begin_close(self) -> None:
        self.schedule.begin_close(time.monotonic())

    def begin_termination(self) -> None:
        self.schedule.begin_termination(time.monotonic())

    def choose_action(self) -> Action:
        """Return what to do next, after blocking for at most _WAIT_SECONDS."""
        action = self.schedule.choose_action(time.monotonic(), view := self.synchronizer.view)
        if action == Action.FAIL:
            assert view.error
            raise view.error
        if action == Action.WAIT:
            self.synchronizer.wait_for_change(view, _WAIT_SECONDS)
        return action

    def submit_snapshot(self, has_changed: bool, report: dict[str, float]) -> None:
        """Complete Action.PUBLISH."""
        if submission := self.schedule.record_snapshot(time.monotonic(), report, has_changed=has_changed):
            logger.debug("round %d: publishing %d steps", submission.round_number, submission.step_count)
            self.synchronizer.submit_snapshot(submission)
            if "training_loss" in report:
                self.synchronizer.reporter.report_loss(submission.round_number, training_loss=report["training_loss"])

    def record_backup(self, is_saved: bool) -> None:
        self.schedule.record_backup(is_saved=is_saved)

    def describe_load(self) -> Load:
        weights = self.schedule.weights
        return Load(
            number=weights.load_count,
            round=self.schedule.round,
            sources=weights.pending_sources,
            base_numbers=[base.number for base in self.schedule.view.bases],
            backup_flags=[fragment.backup is not None for fragment in weights.fragments],
            follows_refusal=self.schedule.follows_refusal,
            skips_evaluation=self.schedule.is_evaluation_slow,
            has_dropped_last_steps=self.schedule.has_dropped_last_steps,
            dropped_step_count=weights.dropped_step_count,
        )

    def end_load(self) -> None:
        self.schedule.end_load(time.monotonic())
