"""A lab's share of a data set that several labs have."""

import threading
from collections.abc import Mapping, Sequence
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

    def compute_shard(self) -> Shard:
        others = [index for index, weight in enumerate(self.weights) if weight and index != self.participant]
        return LabShard(sum(index < self.participant for index in others), len(others) + 1)

    def compute_share(self, item_count: int) -> range:
        """Return this lab's part of range(item_count), if all labs divide that in proportion to their weights."""
        start, stop = (sum(self.weights[: self.participant + offset]) for offset in (0, 1))
        return range(item_count * start // sum(self.weights), item_count * stop // sum(self.weights))


def read_roster(members: Sequence[Mapping[str, Any]], participant: int | None) -> Roster:
    """Convert the members of Client.get_network. A lab that they lack comes last, without weight."""
    weights = [0 if member.get("removed") else member.get("weight", 1) for member in members]
    return Roster((*weights, 0), len(members) if participant is None else participant)
