"""The immutable values that pass between the training thread and the synchronizer's thread.

Each time is a value of time.monotonic().
"""

import enum
import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from jinhollow.shard import Roster


@dataclass(frozen=True)
class RoundResult:
    """The certified decision on this lab's update in one round."""

    round: int
    accepted: bool
    reason: str | None
    """None if accepted; otherwise "missing", "rejected", "equivocation" or "banned"."""
    model_moved: bool = field(default=True, compare=False)
    """False if the round had too few updates, or a rollback or a skipped aggregate discarded them."""
    clip_factor: float = field(default=1, compare=False)
    """The share of the update's norm that the aggregate kept. It is 1 unless the round was the node's last."""


@dataclass(frozen=True)
class Recipe:
    """What the labs train from `first_round` on."""

    content: bytes
    """The recipe file. It is empty if the run has none."""
    first_round: int = 1
    first_step_count: int = field(default=0, compare=False)
    """The outer steps in the model from which the recipe started, or in an earlier one after a rollback."""


@dataclass(frozen=True)
class Round:
    """A round whose bases, the certified weights of each fragment, have been downloaded."""

    number: int
    base_hashes: tuple[str, ...]
    roster: Roster
    period_seconds: float
    is_paused: bool = False
    was_published: bool = False
    """Whether the node already had an update for the round, from an earlier trainer process."""
    rollback_round: int = 0
    """The last round that ended with a rollback, or 0."""
    model_step_count: int = 0
    """The outer steps from which the base descends. It is fetched only for a RoundScheduler."""
    recipe: Recipe | None = None
    """It is fetched only for a Lab that follows it."""

    @property
    def fragment_index(self) -> int:
        return self.number % len(self.base_hashes)


@dataclass(frozen=True)
class Submission:
    """From the training thread: the snapshot of a round is complete, and belongs to the synchronizer."""

    round_number: int
    step_count: int
    report: Mapping[str, float] = field(default_factory=dict)
    """Further metadata of the update."""


class UploadState(enum.Enum):
    SENDING = enum.auto()
    QUEUED = enum.auto()
    """The node has stored the update and will deliver it. Only a RoundResult says whether it counts."""
    LATE = enum.auto()
    """The round has ended. An attempt whose response was lost may have stored the update."""
    NOT_STORED = enum.auto()
    """The round has ended, and no attempt can have stored the update."""
    ALREADY_PUBLISHED = enum.auto()
    """The node has another trainer process's update for the round."""
    INVALID = enum.auto()


@dataclass(frozen=True)
class Upload:
    round_number: int
    state: UploadState
    time: float
    """When the upload ended, or while it is SENDING, until when it counts as making progress."""


@dataclass(frozen=True)
class NodeView:
    """From the synchronizer: all that it knows. Each view replaces the previous one, so none has to be queued."""

    round: Round | None = None
    publish_time: float = math.inf
    """When the snapshot is due. It leaves a margin for a slower upload than expected."""
    last_publish_time: float = math.inf
    """The same without the margin, in which a short update continues to train."""
    confirmation_time: float = -math.inf
    """The last time at which a current node had no newer model than the round's base."""
    is_superseded: bool = False
    """Whether the next model is being downloaded."""
    bases: tuple[Any, ...] = ()
    """The Base of each fragment of the round."""
    upload: Upload | None = None
    """The last upload, which may be that of an earlier round."""
    results: tuple[RoundResult, ...] = ()
    error: Exception | None = None
    """Why no further round follows."""

    def find_upload(self, round_number: int) -> Upload | None:
        return self.upload if self.upload and self.upload.round_number == round_number else None

    def find_result(self, round_number: int) -> RoundResult | None:
        return next((result for result in reversed(self.results) if result.round == round_number), None)
