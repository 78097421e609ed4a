"""A lab's share of a data set that several labs have."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, TypeVar, cast

from jinhollow.client import Client
from jinhollow.control import ControlGroup, find_default_group
from jinhollow.errors import LabRemovedError
from jinhollow.reporter import enable_default_logging
from jinhollow.waiter import find_final_error, wait_until_current

_Items = TypeVar("_Items")


class Shard(NamedTuple):
    """This lab is number `lab_index`, from 0, of the `lab_count` members that train."""

    lab_index: int
    lab_count: int

    def select_items(self, items: _Items) -> _Items:
        """Return every `lab_count`-th element of a list, an array, a tensor or a datasets.Dataset."""
        if hasattr(items, "shard"):
            return cast(_Items, items.shard(self.lab_count, self.lab_index))
        return cast(_Items, cast(Any, items)[self.lab_index :: self.lab_count])


def compute_shard(members: Sequence[Mapping[str, Any]], participant: int | None) -> Shard:
    """Return the shard of `participant`. A lab that the roster `members` has yet to add comes last."""
    trainers = {index for index, member in enumerate(members) if not member.get("removed") and member.get("weight", 1)}
    own = len(members) if participant is None else participant
    ordered = sorted(trainers | {own})
    return Shard(ordered.index(own), len(ordered))


def get_shard(client: Client | None = None) -> Shard:
    """Return this lab's shard, once the roster has the lab and the node is current.

    After init_process_group, call it on every rank; only rank 0 calls the node.
    """
    enable_default_logging()
    control = ControlGroup(find_default_group())
    waiter = wait_until_current(control, client)

    def read_shard() -> Shard:
        assert waiter
        status = waiter.retry_request(waiter.client.get_status)
        if isinstance(error := find_final_error(status), LabRemovedError):
            raise error
        return compute_shard(waiter.retry_request(waiter.client.get_network)["members"], status.participant)

    return control.call_on_leader(read_shard)
