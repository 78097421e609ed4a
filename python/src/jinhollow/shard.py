"""A lab's share of a data set that several labs have."""

import threading
from collections.abc import Mapping
from typing import Any, NamedTuple, TypeVar, cast

_Items = TypeVar("_Items")
_selection = threading.local()


class Shard(NamedTuple):
    """This lab is number `lab_index`, from 0, of the `lab_count` members that train."""

    lab_index: int
    lab_count: int

    def select_items(self, items: _Items) -> _Items:
        """Return every `lab_count`-th element of a list, an array, a tensor or a datasets.Dataset."""
        if hasattr(items, "shard"):
            return cast(_Items, items.shard(self.lab_count, self.lab_index))
        return cast(_Items, cast(Any, items)[self.lab_index :: self.lab_count])


class LabShard(Shard):
    """A Shard that follows from a roster. A Lab of the same thread checks that its selection is still current."""

    def select_items(self, items: _Items) -> _Items:
        _selection.shard = self
        return super().select_items(items)


def take_selected_shard() -> Shard | None:
    """Return the last LabShard whose items this thread has selected since the last call."""
    return cast(Shard | None, vars(_selection).pop("shard", None))


class Roster(NamedTuple):
    """The weight of each participant, which is 0 for a removed one, and this lab's index."""

    weights: tuple[int, ...]
    participant: int
    idle_participants: frozenset[int] = frozenset()
    """The labs that are inactive or joining."""
    pauses: tuple[range, ...] = ()
    """The rounds in which no lab has trained, because the run was paused."""

    def count_running_rounds(self, rounds: range) -> int:
        """Return the number of `rounds` that were not paused."""
        overlaps = (range(max(pause.start, rounds.start), min(pause.stop, rounds.stop)) for pause in self.pauses)
        return len(rounds) - sum(map(len, overlaps))

    def compute_shard(self) -> Shard:
        others = [index for index, weight in enumerate(self.weights) if weight and index != self.participant]
        return LabShard(sum(index < self.participant for index in others), len(others) + 1)

    def compute_share(self, round_size: int, item_count: int) -> range:
        """Return this lab's part of range(item_count). All parts are disjoint, and in proportion to the weights.

        The active labs divide range(round_size), or less if the parts of the idle ones would not fit behind that. An
        idle lab needs a part too, because it may publish in any round.
        """
        order = sorted(range(len(self.weights)), key=self.idle_participants.__contains__)
        total_weight, start = (
            sum(self.weights),
            sum(self.weights[one] for one in order[: order.index(self.participant)]),
        )
        active_weight = total_weight - sum(self.weights[one] for one in self.idle_participants) or total_weight
        size = min(-(-round_size * total_weight // active_weight), item_count)
        return range(size * start // total_weight, size * (start + self.weights[self.participant]) // total_weight)


def read_roster(network: Mapping[str, Any], participant: int | None) -> Roster:
    """Convert the result of Client.get_network. A lab that it lacks comes last, without weight."""
    weights = [0 if member.get("removed") else member.get("weight", 1) for member in network["members"]]
    idle = frozenset(lab["participant"] for lab in network.get("activity", []) if lab.keys() & {"inactive", "joining"})
    pauses = tuple(range(pause["first_round"], pause["last_round"] + 1) for pause in network.get("pauses", []))
    return Roster((*weights, 0), len(weights) if participant is None else participant, idle, pauses)
