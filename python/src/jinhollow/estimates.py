"""Predicts the duration of the next step and of the next upload. Neither class reads a clock."""

import math

# Until an upload has been timed, it is assumed to take this many times as long as a download.
_ASSUMED_UPLOAD_FACTOR = 10
# Once a repeated gap has missed a round, the gap after a load counts in full for this many rounds. The cause may have
# been a single pause, so the number is finite, and each further miss multiplies it by the same factor.
_GAP_BACKOFF_FACTOR = 8


class StepEstimate:
    def __init__(self) -> None:
        self.follows_load = False
        self._last_seconds = self._previous_seconds = self._max_seconds = 0.0
        self._regular_seconds = math.inf  # of the last step that did not follow a load
        self._load_gap_seconds = 0.0  # of the last step that followed a load
        self._gap_round_count, self._last_gap_round = 1, 0

    def record_step(self, seconds: float, round_number: int, period_seconds: float, *, is_late: bool) -> float:
        """Return `seconds` without a gap after a load, as for validation, that the loop is not known to repeat.

        `is_late` says that the round has no snapshot, and that its time has passed.
        """
        repeats_gap = round_number <= self._last_gap_round
        if self.follows_load:
            self.follows_load, self._load_gap_seconds = False, seconds
            seconds = seconds if repeats_gap else min(seconds, self._regular_seconds)
        else:
            self._regular_seconds = seconds
            is_similar_gap = max(period_seconds / 8, self._load_gap_seconds / 2) < seconds < 2 * self._load_gap_seconds
            if is_similar_gap and is_late and not repeats_gap:
                self._gap_round_count *= _GAP_BACKOFF_FACTOR
                self._last_gap_round = round_number + self._gap_round_count
        self._previous_seconds, self._last_seconds = self._last_seconds, seconds
        self._max_seconds = max(seconds, 0.99 * self._max_seconds)
        return seconds

    def estimate_min_seconds(self) -> float:
        return min(self._last_seconds, self._previous_seconds)  # A single long step may have been a pause.

    def estimate_max_seconds(self, period_seconds: float) -> float:
        # The decaying maximum allows for a periodic slow step, such as one with an evaluation. It is capped, because
        # after one long pause the following rounds would otherwise publish at their first step.
        return max(self._last_seconds, min(self._max_seconds, period_seconds / 8))


class UploadEstimate:
    def __init__(self, download_seconds: float, period_seconds: float) -> None:
        self._seconds = max(download_seconds, min(_ASSUMED_UPLOAD_FACTOR * download_seconds, period_seconds / 4))
        self._last_seconds = 0.0

    def record_upload(self, seconds: float, period_seconds: float, *, is_late: bool) -> None:
        if is_late:  # The node may have refused before the end of the upload.
            seconds = max(seconds, self._seconds, min(2 * self._seconds, period_seconds / 8))
        # One stalled upload at most doubles the expected duration, unless it is repeated.
        self._seconds = min(seconds, max(2 * self._seconds, self._last_seconds, period_seconds / 8))
        self._last_seconds = seconds

    def compute_publish_times(self, advised_time: float) -> tuple[float, float]:
        """Return NodeView.publish_time and NodeView.last_publish_time for an upload that is to end by `advised_time`."""
        min_seconds, max_seconds = sorted((self._seconds, self._last_seconds))
        return advised_time - 2 * max_seconds, advised_time - min_seconds
