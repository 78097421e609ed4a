"""Small messages from rank 0 to the other ranks of a lab."""

import pickle
from collections import Counter
from collections.abc import Callable
from typing import Any, NoReturn, TypeVar

import torch
from torch import distributed

from jinhollow import errors

_Value = TypeVar("_Value")
_created_counts: Counter[tuple[int, ...]] = Counter()  # by the ranks of the group


def find_default_group() -> "distributed.ProcessGroup | None":
    return distributed.group.WORLD if distributed.is_available() else None


class ControlGroup:
    """All ranks of `group` construct it and call each method together. A single rank sends nothing.

    It has its own Gloo connections, because a message on an NCCL group would make the host wait for the GPU. It does
    not use new_group, which needs either all ranks of the job, or ranks that have created equally many groups.
    """

    def __init__(self, group: "distributed.ProcessGroup | None") -> None:
        self._rank = 0 if group is None else group.rank()
        self.is_leader = self._rank == 0
        self._backend: Any = None
        self._deferred_error: Exception | None = None
        if group is not None and group.size() > 1:
            ranks = tuple(distributed.get_process_group_ranks(group))
            _created_counts[ranks] += 1
            group_store = distributed.distributed_c10d._get_process_group_store(group)
            store = torch._C._distributed_c10d.PrefixStore(f"jinhollow/{_created_counts[ranks]}", group_store)
            timeout = distributed.default_pg_timeout
            self._backend = distributed.ProcessGroupGloo(store, group.rank(), group.size(), timeout)

    def broadcast_integers(self, values: list[int], root_rank: int = 0) -> list[int]:
        """Return the `values` of `root_rank`, which have the same length on every rank."""
        if self._backend is None:
            return values
        return self._broadcast(torch.tensor(values, dtype=torch.int64, device="cpu"), root_rank).tolist()

    def broadcast_object(self, value: _Value, root_rank: int = 0) -> _Value:
        """Return the `value` of `root_rank`."""
        if self._backend is None:
            return value
        encoded = bytearray(pickle.dumps(value))
        (byte_count,) = self.broadcast_integers([len(encoded)], root_rank)
        if self._rank != root_rank:
            encoded = bytearray(byte_count)
        self._broadcast(torch.frombuffer(encoded, dtype=torch.uint8), root_rank)
        received: _Value = pickle.loads(encoded)
        return received

    def find_maximum(self, value: int) -> int:
        """Return the largest `value` of any rank."""
        values = torch.tensor([value], dtype=torch.int64, device="cpu")
        if self._backend is not None:
            self._backend.allreduce([values], distributed.ReduceOp.MAX).wait()
        return int(values)

    def call_on_leader(self, function: Callable[[], _Value]) -> _Value:
        """Call `function` on rank 0, and return its result or raise its exception on every rank."""
        result: Any = None
        error = None
        if self.is_leader:
            try:
                result = function()
            except Exception as leader_error:  # noqa: BLE001 - raise_on_all_ranks raises it.
                error = leader_error
        has_failed, received = self.broadcast_object((error is not None, result))
        if has_failed:
            self.raise_on_all_ranks(error)
        value: _Value = received
        return value

    @property
    def has_deferred_error(self) -> bool:
        return self._deferred_error is not None

    def call_deferred(self, function: Callable[..., _Value], *arguments: object) -> _Value | None:
        """Call `function` on this rank alone, and keep its exception, so that the ranks stay in step.

        After an exception, calls do nothing and return None until raise_deferred_error.
        """
        if self._deferred_error is None:
            try:
                return function(*arguments)
            except Exception as error:  # noqa: BLE001 - raise_deferred_error raises it.
                self._deferred_error = error
        return None

    def raise_deferred_error(self) -> None:
        """Raise on every rank if call_deferred has kept an exception on any."""
        error, self._deferred_error = self._deferred_error, None
        self.raise_if_any_rank_failed(error)

    def raise_if_any_rank_failed(self, error: Exception | None) -> None:
        """Call raise_on_all_ranks if any rank passes an exception."""
        if (failed_rank := self.find_maximum(self._rank if error else -1)) >= 0:
            self.raise_on_all_ranks(error, failed_rank)

    def raise_on_all_ranks(self, error: Exception | None, root_rank: int = 0) -> NoReturn:
        """Raise `error`, and on the ranks that pass None the equivalent of that of `root_rank`."""
        is_picklable = type(error).__module__ == errors.__name__
        received = self.broadcast_object(error if error and is_picklable else RuntimeError(repr(error)), root_rank)
        if error:
            raise error
        received.add_note(f"Raised because the jinhollow.Lab of rank {root_rank} failed.")
        raise received

    def _broadcast(self, message: torch.Tensor, root_rank: int) -> torch.Tensor:
        options = distributed.BroadcastOptions()
        options.rootRank, options.rootTensor = root_rank, 0
        self._backend.broadcast([message], options).wait()
        return message
