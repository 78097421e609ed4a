"""Tracks what the tensors that a round carries hold, and chooses the source of each load.

It touches no tensor, and knows neither round numbers nor the time. So it applies to any set of tensors that is
published and loaded as a unit, however many rounds lie between two of its updates.
"""

import enum
from dataclasses import dataclass

from jinhollow.reporter import logger

_MAX_FAULTY_ROUND_COUNT = 2


class Contents(enum.Enum):
    CERTIFIED = enum.auto()
    """Exactly the base."""
    TRAINED = enum.auto()
    """The base plus local steps."""
    INVALID = enum.auto()
    """Values from which no update may be computed. They are replaced as soon as possible."""


class Source(enum.Enum):
    """What a load writes."""

    BASE = enum.auto()
    OWN = enum.auto()
    """The present values. The load only checks that they are finite."""
    BACKUP = enum.auto()
    """The last valid snapshot on the present base."""
    STEPS_SINCE_SNAPSHOT = enum.auto()
    """The base plus the progress since the snapshot."""
    STEPS_SINCE_PREVIOUS_BASE = enum.auto()


class Ending(enum.Enum):
    """What became of the steps that were to go into an update."""

    MISSED = enum.auto()
    """No snapshot was taken in time."""
    POSTPONED = enum.auto()
    """They belong to the next update: this one was deferred, or came from an earlier trainer process."""
    SUBMITTED = enum.auto()
    """They were in a snapshot. If the base has moved without it, they are lost."""
    DISCARDED = enum.auto()
    """The update was refused, and may be a divergence; or a rollback has undone the model that they started from."""


@dataclass(frozen=True)
class _Work:
    step_count: int = 0
    seconds: float = 0


class WeightState:
    def __init__(self) -> None:
        self.contents = Contents.INVALID
        self.pending_source: Source | None = None
        """Set from the start of a load until end_load. `contents` already describes its result."""
        self.step_count = 0
        """The steps since the last snapshot."""
        self.training_seconds = 0.0
        """The duration of the steps that the next update contains."""
        self.has_backup = False
        self._submitted = _Work()  # in the snapshot on the present base
        self._backup_seconds = 0.0
        self._faulty_round_count = 0  # since the backup
        self._has_fault = False  # in the present round
        self._base_hash: str | None = None
        self._has_base_moved = False

    @property
    def has_unpublished_steps(self) -> bool:
        return self.contents == Contents.TRAINED and self.step_count > 0

    def record_steps(self, step_count: int, seconds: float) -> None:
        if self.contents != Contents.INVALID:
            self.contents = Contents.TRAINED
            self.step_count += step_count
            self.training_seconds += seconds

    def record_snapshot(self) -> None:
        self._submitted = _Work(self.step_count, self.training_seconds)
        self.forget_steps()

    def forget_steps(self) -> None:
        self.step_count, self.training_seconds = 0, 0

    def record_backup(self) -> None:
        """Record that the snapshot of a round that did not move the base has been saved."""
        self.has_backup, self._backup_seconds, self._faulty_round_count = True, self._submitted.seconds, 0

    def invalidate_weights(self, cause: str) -> None:
        if self.contents != Contents.INVALID:
            source = "weights of the last valid update" if self.has_backup else "certified weights"
            logger.warning("%s; continuing from the %s", cause, source)
        self.contents, self._has_fault = Contents.INVALID, True
        self.forget_steps()

    def adopt_base(self, base_hash: str, ending: Ending, *, is_rolled_back: bool = False) -> None:
        """Start the load that follows the end of an update."""
        has_moved, submitted, self._submitted = base_hash != self._base_hash, self._submitted, _Work()
        self._has_base_moved |= has_moved and self._base_hash is not None
        self._faulty_round_count += self._has_fault or ending == Ending.DISCARDED
        self._base_hash, self._has_fault = base_hash, False
        self.has_backup &= not has_moved and not is_rolled_back
        if self.contents == Contents.TRAINED and ending != Ending.DISCARDED:
            if ending == Ending.POSTPONED:
                self.step_count += submitted.step_count
            if ending == Ending.POSTPONED or not has_moved:
                self.training_seconds += submitted.seconds
            if not has_moved:  # The next update is again the base minus the weights, so it contains the last one.
                return self._start_load(Source.OWN)
            if self.step_count and ending == Ending.POSTPONED:
                return self._start_load(Source.STEPS_SINCE_PREVIOUS_BASE)
            if self.step_count and ending == Ending.SUBMITTED:
                return self._start_load(Source.STEPS_SINCE_SNAPSHOT)
        if self.has_unpublished_steps:
            logger.warning("dropping %d steps that are not in the certified model", self.step_count)
        return self.start_restore()

    def start_restore(self) -> None:
        """Start a load of the backup, or of the base if there is none or it has not ended the faults."""
        if self.has_backup and self._faulty_round_count > _MAX_FAULTY_ROUND_COUNT:
            logger.warning("dropping the work of the earlier rounds, which may cause the faults")
            self.has_backup = False
        self._start_load(Source.BACKUP if self.has_backup else Source.BASE)

    def start_base_load(self) -> None:
        self._start_load(Source.BASE)

    def start_final_load(self) -> None:
        """Start a load of the base, or of this lab's own valid weights if no base has any work of its lifetime."""
        if self._has_base_moved or (self.contents != Contents.TRAINED and not self.has_backup):
            self._start_load(Source.BASE)
        else:
            self._start_load(Source.OWN if self.contents == Contents.TRAINED else Source.BACKUP)

    def end_load(self) -> None:
        self.pending_source = None

    def _start_load(self, source: Source) -> None:
        self.pending_source = source
        self.contents = Contents.CERTIFIED if source == Source.BASE else Contents.TRAINED
        if source in (Source.BASE, Source.BACKUP):
            self.step_count, self.training_seconds = 0, self._backup_seconds if source == Source.BACKUP else 0
