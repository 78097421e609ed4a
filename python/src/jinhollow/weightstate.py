"""Tracks what the fragments of a model hold, and chooses the sources of each load. It touches no tensor."""

import enum
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

from jinhollow.reporter import logger

_MAX_FAULTY_ROUND_COUNT = 2
# Steps are carried onto this many bases in a row that have moved without them. They grow stale with each.
_MAX_CARRY_COUNT = 2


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
    """No snapshot was taken in time, or the certified entry shows that it was not accepted."""
    POSTPONED = enum.auto()
    """The same, because the update was short, or came from an earlier trainer process."""
    UNMOVED = enum.auto()
    """The update was accepted, but its round did not move the model."""
    SUBMITTED = enum.auto()
    """The update was accepted, and is part of its round's step."""
    UNKNOWN = enum.auto()
    """The node lacks the certified entry. If the base has moved, carried steps could count twice."""
    DISCARDED = enum.auto()
    """The update was refused, and may be a divergence; or a rollback has undone the model that they started from."""


@dataclass
class FragmentState:
    base_hash: str | None = None
    step_count: int = 0
    """The steps that neither an accepted update nor the present round's snapshot has."""
    local_step_count: int = 0
    """The steps that the weights have and the base lacks. Each leaves as published or as dropped."""
    dropped_step_count: int = 0
    training_periods: float = 0
    """The duration of the steps that its next update contains, in the periods of their rounds."""
    carry_count: int = 0
    """The bases that have moved without its steps, since one has had them."""
    backup: "FragmentState | None" = None
    """The state of the snapshot that has been saved, if any."""


class WeightState:
    def __init__(self, fragment_count: int) -> None:
        self.fragments = [FragmentState() for _ in range(fragment_count)]
        self.contents = Contents.INVALID
        self.pending_sources: list[Source] = []
        """By fragment, from the start of a load until end_load. `contents` already describes its result."""
        self.load_count = 0
        self.carried_token_count = 0
        """That of the lost updates whose steps go into the next one."""
        self._submitted = FragmentState()  # as of the snapshot of the present round
        self._submitted_token_count = 0
        self._faulty_round_count = 0  # since the last backup
        self._has_fault = False  # in the present round
        self._has_base_moved = False
        self.has_skipped_write = False

    @property
    def step_count(self) -> int:
        """The steps that no fragment has published or dropped."""
        return min(fragment.step_count for fragment in self.fragments)

    @property
    def local_step_count(self) -> int:
        """The steps that the weights have and no base has."""
        return min(fragment.local_step_count for fragment in self.fragments)

    @property
    def dropped_step_count(self) -> int:
        """The most steps that any fragment has dropped."""
        return max(fragment.dropped_step_count for fragment in self.fragments)

    @property
    def has_unpublished_steps(self) -> bool:
        return self.contents == Contents.TRAINED and self.step_count > 0

    @property
    def has_backup(self) -> bool:
        return any(fragment.backup for fragment in self.fragments)

    def record_steps(self, step_count: int, periods: float) -> None:
        if self.pending_sources:
            self.invalidate_weights("a step has followed an interrupted load")
        for fragment in self.fragments:
            fragment.local_step_count += step_count
        if self.contents != Contents.INVALID:
            self.contents = Contents.TRAINED
            for fragment in self.fragments:
                fragment.step_count += step_count
                fragment.training_periods += periods

    def record_snapshot(self, index: int, token_count: int = 0) -> None:
        """`token_count` includes carried_token_count."""
        self._submitted = replace(self.fragments[index], backup=None)
        self._submitted_token_count, self.carried_token_count = token_count, 0
        self._forget_steps(index)

    def withdraw_snapshot(self, index: int) -> None:
        """Undo record_snapshot."""
        if self.contents == Contents.TRAINED:
            self.fragments[index].step_count += self._submitted.step_count
            self.fragments[index].training_periods += self._submitted.training_periods
            self.carried_token_count += self._submitted_token_count
        self._submitted, self._submitted_token_count = FragmentState(), 0

    def record_unchanged_snapshot(self, index: int) -> None:
        """Record that a fragment equals its base, so that it has nothing to publish."""
        if self.contents != Contents.INVALID:
            self._drop_steps({index: self.fragments[index].local_step_count}, "have changed no parameter")
        self._forget_steps(index)

    def record_publication(self, index: int) -> None:
        """Record that the steps of the present round's snapshot are the network's."""
        self.fragments[index].local_step_count -= self._submitted.local_step_count
        self._submitted = FragmentState()

    def record_backup(self, index: int) -> None:
        """Record that the snapshot of a round that did not move the base has been saved."""
        self.fragments[index].backup, self._faulty_round_count = self._submitted, 0

    def invalidate_weights(self, cause: str) -> None:
        if self.contents != Contents.INVALID:
            source = "weights of the last valid update" if self.has_backup else "certified weights"
            logger.warning("%s; continuing from the %s", cause, source)
        self.contents, self._has_fault, self.pending_sources = Contents.INVALID, True, []
        for index in range(len(self.fragments)):
            self._forget_steps(index)

    def adopt_bases(
        self, base_hashes: Sequence[str], index: int, ending: Ending, *, is_rolled_back: bool = False
    ) -> None:
        """Start the load that follows the end of an update of fragment `index`."""
        sources = []
        for fragment, base_hash in zip(self.fragments, base_hashes, strict=True):
            sources.append(Source.OWN if base_hash == fragment.base_hash else Source.BASE)
            self._has_base_moved |= fragment.base_hash not in (base_hash, None)
            if base_hash != fragment.base_hash or is_rolled_back:
                fragment.base_hash, fragment.backup = base_hash, None
        if ending == Ending.SUBMITTED and sources[index] == Source.BASE:
            self.record_publication(index)
        submitted, token_count = self._submitted, self._submitted_token_count
        self._submitted, self._submitted_token_count = FragmentState(), 0
        self._faulty_round_count += self._has_fault or ending == Ending.DISCARDED
        fragment, self._has_fault = self.fragments[index], False
        if self.contents != Contents.TRAINED or ending == Ending.DISCARDED:
            return self.start_restore()
        for other_index, other in enumerate(self.fragments):
            if sources[other_index] == Source.BASE:
                sources[other_index] = _choose_rebased_source(other, ending if other is fragment else Ending.MISSED)
        if sources[index] in (Source.OWN, Source.STEPS_SINCE_PREVIOUS_BASE):
            # The next update is again the base minus the weights, so it contains the last one.
            fragment.training_periods += submitted.training_periods
            if ending in (Ending.MISSED, Ending.POSTPONED):
                fragment.step_count += submitted.step_count
                self.carried_token_count += token_count
        elif submitted.local_step_count and fragment.step_count:
            sources[index] = Source.STEPS_SINCE_SNAPSHOT
            self._drop_steps({index: submitted.local_step_count})
        return self._start_load(sources)

    def start_restore(self) -> None:
        """Start a load of each backup, or of the base if there is none or they have not ended the faults."""
        if self.has_backup and self._faulty_round_count > _MAX_FAULTY_ROUND_COUNT:
            logger.warning("dropping the work of the earlier rounds, which may cause the faults")
            for fragment in self.fragments:
                fragment.backup = None
        self._start_load(self._list_restored_sources())

    def start_base_load(self) -> None:
        self._start_load([Source.BASE] * len(self.fragments))

    def start_final_load(self) -> None:
        """Start a load of the bases, or of this lab's own valid weights if no base has any work of its lifetime."""
        if self._has_base_moved:
            self.start_base_load()
        else:
            is_trained = self.contents == Contents.TRAINED and not self.has_skipped_write
            self._start_load([Source.OWN] * len(self.fragments) if is_trained else self._list_restored_sources())
            self._drop_steps({index: one.local_step_count for index, one in enumerate(self.fragments)})
            for index in range(len(self.fragments)):
                self._forget_steps(index)

    def end_load(self) -> None:
        self.pending_sources = []

    def skip_load(self) -> None:
        """End a load that has not written to the model. Only start_final_load may then change the model."""
        self.has_skipped_write |= set(self.pending_sources) != {Source.OWN}
        self.end_load()

    def _forget_steps(self, index: int) -> None:
        self.fragments[index].step_count, self.fragments[index].training_periods = 0, 0

    def _list_restored_sources(self) -> list[Source]:
        return [Source.BACKUP if fragment.backup else Source.BASE for fragment in self.fragments]

    def _drop_steps(self, step_counts: Mapping[int, int], cause: str = "are not in the certified model") -> None:
        """`step_counts` is by fragment."""
        dropped = {index: count for index, count in step_counts.items() if count > 0}
        for index, count in dropped.items():
            self.fragments[index].local_step_count -= count
            self.fragments[index].dropped_step_count += count
        if dropped and len(self.fragments) == 1:
            logger.warning("dropping %d steps that %s", dropped[0], cause)
        elif dropped:
            message = "dropping up to %d steps that %s, in %d of %d fragments"
            logger.warning(message, max(dropped.values()), cause, len(dropped), len(self.fragments))

    def _start_load(self, sources: list[Source]) -> None:
        self.contents = Contents.CERTIFIED if set(sources) == {Source.BASE} else Contents.TRAINED
        self.pending_sources, self.load_count, step_counts = sources, self.load_count + 1, {}
        for index, (fragment, source) in enumerate(zip(self.fragments, sources, strict=True)):
            if source in (Source.BASE, Source.BACKUP):
                kept = (source == Source.BACKUP and fragment.backup) or FragmentState()
                step_counts[index] = fragment.local_step_count - kept.local_step_count
                fragment.step_count, fragment.training_periods = 0, kept.training_periods
        self._drop_steps(step_counts)
        if len(step_counts) == len(self.fragments):
            self.carried_token_count = 0


def _choose_rebased_source(fragment: FragmentState, ending: Ending) -> Source:
    """Return the source of a fragment whose base has moved, and count the carry."""
    is_unpublished = ending in (Ending.MISSED, Ending.POSTPONED, Ending.UNMOVED)
    fragment.carry_count += ending != Ending.POSTPONED
    if is_unpublished and fragment.local_step_count and fragment.carry_count <= _MAX_CARRY_COUNT:
        return Source.STEPS_SINCE_PREVIOUS_BASE
    fragment.carry_count = 0
    return Source.STEPS_SINCE_SNAPSHOT if ending == Ending.SUBMITTED and fragment.step_count else Source.BASE
