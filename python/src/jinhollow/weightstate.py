"""Tracks what the fragments of a model hold, and chooses the sources of each load. It touches no tensor."""

import enum
from collections.abc import Sequence
from dataclasses import dataclass, replace

from jinhollow.reporter import logger

_MAX_FAULTY_ROUND_COUNT = 2


class Contents(enum.Enum):
    CERTIFIED = enum.auto()
    """Exactly the bases."""
    TRAINED = enum.auto()
    """The bases plus local steps."""
    INVALID = enum.auto()
    """Values from which no update may be computed. They are replaced as soon as possible."""


class Source(enum.Enum):
    """What a load writes to a fragment."""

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


_REBASED_SOURCES = {Ending.POSTPONED: Source.STEPS_SINCE_PREVIOUS_BASE, Ending.SUBMITTED: Source.STEPS_SINCE_SNAPSHOT}


@dataclass
class FragmentState:
    base_hash: str | None = None
    step_count: int = 0
    """The steps since its last snapshot."""
    training_seconds: float = 0
    """The duration of the steps that its next update contains."""
    backup_seconds: float | None = None
    """That of the steps in its backup, if it has one."""


class WeightState:
    def __init__(self, fragment_count: int) -> None:
        self.fragments = [FragmentState() for _ in range(fragment_count)]
        self.contents = Contents.INVALID
        self.pending_sources: list[Source] = []
        """By fragment, from the start of a load until end_load. `contents` already describes its result."""
        self.load_count = 0
        self._submitted = FragmentState()  # as of the snapshot of the present round
        self._faulty_round_count = 0  # since the last backup
        self._has_fault = False  # in the present round
        self._has_base_moved = False

    @property
    def step_count(self) -> int:
        """The steps that no fragment has published or dropped."""
        return min(fragment.step_count for fragment in self.fragments)

    @property
    def has_unpublished_steps(self) -> bool:
        return self.contents == Contents.TRAINED and self.step_count > 0

    @property
    def has_backup(self) -> bool:
        return any(fragment.backup_seconds is not None for fragment in self.fragments)

    def record_steps(self, step_count: int, seconds: float) -> None:
        if self.pending_sources:
            self.invalidate_weights("a step has followed an interrupted load")
        if self.contents != Contents.INVALID:
            self.contents = Contents.TRAINED
            for fragment in self.fragments:
                fragment.step_count += step_count
                fragment.training_seconds += seconds

    def record_snapshot(self, index: int) -> None:
        self._submitted = replace(self.fragments[index])
        self.forget_steps(index)

    def forget_steps(self, index: int) -> None:
        self.fragments[index].step_count, self.fragments[index].training_seconds = 0, 0

    def record_backup(self, index: int) -> None:
        """Record that the snapshot of a round that did not move the base has been saved."""
        self.fragments[index].backup_seconds, self._faulty_round_count = self._submitted.training_seconds, 0

    def invalidate_weights(self, cause: str) -> None:
        if self.contents != Contents.INVALID:
            source = "weights of the last valid update" if self.has_backup else "certified weights"
            logger.warning("%s; continuing from the %s", cause, source)
        self.contents, self._has_fault, self.pending_sources = Contents.INVALID, True, []
        for index in range(len(self.fragments)):
            self.forget_steps(index)

    def adopt_bases(
        self, base_hashes: Sequence[str], index: int, ending: Ending, *, is_rolled_back: bool = False
    ) -> None:
        """Start the load that follows the end of an update of fragment `index`."""
        sources, submitted, self._submitted = [], self._submitted, FragmentState()
        for fragment, base_hash in zip(self.fragments, base_hashes, strict=True):
            sources.append(Source.OWN if base_hash == fragment.base_hash else Source.BASE)
            self._has_base_moved |= fragment.base_hash not in (base_hash, None)
            if base_hash != fragment.base_hash or is_rolled_back:
                fragment.base_hash, fragment.backup_seconds = base_hash, None
        self._faulty_round_count += self._has_fault or ending == Ending.DISCARDED
        fragment, self._has_fault = self.fragments[index], False
        if self.contents != Contents.TRAINED or ending == Ending.DISCARDED:
            self._warn_of_dropped_steps(self.step_count)
            return self.start_restore()
        if ending == Ending.POSTPONED:
            fragment.step_count += submitted.step_count
        # If the base has not moved, the next update is again the base minus the weights, so it contains the last one.
        if ending == Ending.POSTPONED or sources[index] == Source.OWN:
            fragment.training_seconds += submitted.training_seconds
        if sources[index] == Source.BASE and fragment.step_count:
            sources[index] = _REBASED_SOURCES.get(ending, Source.BASE)
        entries = zip(self.fragments, sources, strict=True)
        self._warn_of_dropped_steps(max(one.step_count * (source == Source.BASE) for one, source in entries))
        return self._start_load(sources)

    def start_restore(self) -> None:
        """Start a load of each backup, or of the base if there is none or they have not ended the faults."""
        if self.has_backup and self._faulty_round_count > _MAX_FAULTY_ROUND_COUNT:
            logger.warning("dropping the work of the earlier rounds, which may cause the faults")
            for fragment in self.fragments:
                fragment.backup_seconds = None
        self._start_load(self._list_restored_sources())

    def start_base_load(self) -> None:
        self._start_load([Source.BASE] * len(self.fragments))

    def start_final_load(self) -> None:
        """Start a load of the bases, or of this lab's own valid weights if no base has any work of its lifetime."""
        if self._has_base_moved:
            self.start_base_load()
        else:
            is_trained = self.contents == Contents.TRAINED
            self._start_load([Source.OWN] * len(self.fragments) if is_trained else self._list_restored_sources())

    def end_load(self) -> None:
        self.pending_sources = []

    def _list_restored_sources(self) -> list[Source]:
        return [Source.BASE if fragment.backup_seconds is None else Source.BACKUP for fragment in self.fragments]

    def _warn_of_dropped_steps(self, step_count: int) -> None:
        if step_count:
            logger.warning("dropping %d steps that are not in the certified model", step_count)

    def _start_load(self, sources: list[Source]) -> None:
        self.contents = Contents.CERTIFIED if set(sources) == {Source.BASE} else Contents.TRAINED
        self.pending_sources, self.load_count = sources, self.load_count + 1
        for fragment, source in zip(self.fragments, sources, strict=True):
            if source in (Source.BASE, Source.BACKUP):
                fragment.step_count, fragment.training_seconds = (
                    0,
                    (source == Source.BACKUP and fragment.backup_seconds) or 0,
                )
