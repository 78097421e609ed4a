"""Small messages from rank 0 to the other ranks of a lab."""

import ctypes
import os
import pickle
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import timedelta
from typing import Any, NoReturn, TypeVar

import torch
from torch import distributed

from jinhollow import errors

_HEARTBEAT_SECONDS = 1.0
_POLL_INTERVAL = timedelta(seconds=0.1)
_Value = TypeVar("_Value")
_created_counts: Counter[tuple[int, ...]] = Counter()  # by the ranks of the group


def find_default_group() -> "distributed.ProcessGroup | None":
    return distributed.group.WORLD if distributed.is_available() else None


def select_nccl_interfaces(names: Sequence[str], setting: str) -> list[str]:
    """Return the network interfaces in the order in which NCCL tries them if NCCL_SOCKET_IFNAME is `setting`."""
    if not setting:
        return sorted(names, key=lambda name: (name == "lo", name.startswith(("docker", "virbr")), name[:2] != "ib"))
    is_excluded, is_exact, patterns = setting[0] == "^", "=" in setting[:2], tuple(setting.lstrip("^=").split(","))
    return [name for name in names if (name in patterns if is_exact else name.startswith(patterns)) != is_excluded]


def _connect_gloo(group: Any, store: Any, timeout: timedelta | None) -> Any:
    """Return a Gloo backend with the ranks of `group`, and by default with its timeout."""
    gloo: Any = distributed.ProcessGroupGloo
    backend_name = distributed.get_backend(group)
    if not timeout and ("nccl" in backend_name or "gloo" in backend_name):  # Others, such as MPI, have no options.
        timeout = group._get_backend(group._device_types[0]).options._timeout
    timeout = timeout or distributed.default_pg_timeout
    if "nccl" in backend_name and "GLOO_SOCKET_IFNAME" not in os.environ:
        # Gloo's default is the address of the host's name, which other hosts may be unable to reach, as on Debian.
        options, names = gloo._Options(), [name for _, name in socket.if_nameindex()]
        for name in select_nccl_interfaces(names, os.environ.get("NCCL_SOCKET_IFNAME", "")):
            with suppress(RuntimeError):  # The interface has no address.
                options._timeout, options._devices = timeout, options._devices or [gloo.create_device(interface=name)]
        if options._devices:
            return gloo(store, group.rank(), group.size(), options)
    return gloo(store, group.rank(), group.size(), timeout)


class ControlGroup:
    """All ranks of `group` construct it and call each method together. A single rank sends nothing.

    It has its own Gloo connections, because a message on an NCCL group would make the host wait for the GPU. It does
    not use new_group, which needs either all ranks of the job, or ranks that have created equally many groups.
    """

    def __init__(self, group: "distributed.ProcessGroup | None", timeout: timedelta | None = None) -> None:
        self.group = group
        self.rank, self.rank_count = (0, 1) if group is None else (group.rank(), group.size())
        self.is_leader = self.rank == 0
        self.is_connected = self.rank_count > 1
        """If false, each method behaves as on a single rank. Clear it once the ranks may be out of step."""
        self._deferred_error: Exception | None = None
        self._is_overdue: Callable[[], bool] = lambda: False
        if group is not None and self.is_connected:
            ranks = tuple(distributed.get_process_group_ranks(group))
            _created_counts[ranks] += 1
            group_store = distributed.distributed_c10d._get_process_group_store(group)
            store = torch._C._distributed_c10d.PrefixStore(f"jinhollow/{_created_counts[ranks]}", group_store)
            self._backend, self._store, self._meeting_count = _connect_gloo(group, store, timeout), store, 0

    def open_channel(self) -> "ControlGroup":
        """Return a group of the same ranks for another thread of each, which may wait for any time."""
        return ControlGroup(self.group, timedelta(days=3650))

    @contextmanager
    def limit_waits(self, is_expired: Callable[[], bool]) -> Iterator[None]:
        """Make the collective operations of the block raise RuntimeError once `is_expired()`, as if a rank had exited."""
        self._is_overdue = is_expired
        try:
            yield
        finally:
            self._is_overdue = lambda: False

    def move_vector(self, values: torch.Tensor, source_rank: int, target_rank: int) -> torch.Tensor:
        """Copy the `values` of `source_rank` to those of `target_rank`, and return them. Only the two ranks call it."""
        if source_rank != target_rank:
            method, peer = (
                (self._backend.send, target_rank) if self.rank == source_rank else (self._backend.recv, source_rank)
            )
            method([values.view(torch.uint8)], peer, 0).wait()
        return values

    def broadcast_integers(self, values: list[int], root_rank: int = 0) -> list[int]:
        """Return the `values` of `root_rank`, which have the same length on every rank."""
        if not self.is_connected:
            return values
        return self._broadcast(torch.tensor(values, dtype=torch.int64, device="cpu"), root_rank).tolist()

    def broadcast_object(self, value: _Value, root_rank: int = 0) -> _Value:
        """Return the `value` of `root_rank`."""
        if not self.is_connected:
            return value
        encoded = bytearray(pickle.dumps(value))
        (byte_count,) = self.broadcast_integers([len(encoded)], root_rank)
        if self.rank != root_rank:
            encoded = bytearray(byte_count)
        self._broadcast(torch.frombuffer(encoded, dtype=torch.uint8), root_rank)
        received: _Value = pickle.loads(encoded)
        return received

    def gather_objects(self, value: _Value) -> list[_Value]:
        """Return the `value` of each rank."""
        return [self.broadcast_object(value, rank) for rank in range(self.rank_count)]

    def find_maxima(self, values: list[int], is_expired: Callable[[], bool] | None = None) -> list[int]:
        """Return the largest of any rank for each element. Once `is_expired()`, disconnect and return `values`."""
        if self.is_connected:
            message = torch.tensor(values, dtype=torch.int64, device="cpu")
            self.is_connected = self._wait_for_work(
                self._backend.allreduce([message], distributed.ReduceOp.MAX), is_expired
            )
            return message.tolist() if self.is_connected else values
        return list(map(int, values))

    def find_maximum(self, value: int) -> int:
        """Return the largest `value` of any rank."""
        return self.find_maxima([value])[0]

    def reduce_maxima(self, values: torch.Tensor) -> torch.Tensor:
        """Replace each element of a tensor on the host by the largest of any rank, and return the tensor."""
        if self.is_connected:
            self._wait_for_work(self._backend.allreduce([values], distributed.ReduceOp.MAX))
        return values

    def compute_sums(self, values: list[float]) -> list[float]:
        """Return the sum over the ranks of each element."""
        message = torch.tensor(values, dtype=torch.float64, device="cpu")
        if self.is_connected:
            self._wait_for_work(self._backend.allreduce([message]))
        return message.tolist()

    def meet_ranks(self, timeout: float) -> bool:
        """Wait until all ranks are inside this method, or for `timeout` seconds. Those that meet all get True.

        Unlike a collective operation, it may be called by only some ranks, and any number of times.
        """
        while self.is_connected:
            self._meeting_count += 1
            key, deadline = f"meeting/{self._meeting_count}", time.monotonic() + timeout
            if self._store.check([key]):  # It was cancelled without this rank.
                continue
            is_last = self._store.add(f"{key}/count", 1) == self.rank_count
            while not is_last and not self._store.check([key]) and time.monotonic() < deadline:
                time.sleep(timeout / 100)
            return bool(self._store.compare_set(key, "", "met" if is_last else "cancelled") == b"met")
        return True

    def call_on_leader(self, function: Callable[[], _Value]) -> _Value:
        """Call `function` on rank 0, and return its result or raise its exception on every rank.

        Heartbeats keep the other ranks from timing out, so `function` may block for any time, but not use this group.
        """
        result: Any = None
        error, has_returned = None, threading.Event()

        def send_heartbeats() -> None:
            while not has_returned.wait(_HEARTBEAT_SECONDS):
                self.broadcast_object(None)

        if self.is_leader:
            (heartbeats := threading.Thread(target=send_heartbeats, name="jinhollow-heartbeats", daemon=True)).start()
            try:
                result = function()
            except Exception as leader_error:  # noqa: BLE001 - raise_on_all_ranks raises it.
                error = leader_error
            finally:
                has_returned.set()
            heartbeats.join()
        while not (outcome := self.broadcast_object((error is not None, result))):
            pass
        has_failed, received = outcome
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

    def raise_deferred_error(self, flag: bool = False) -> bool:
        """Raise on every rank if call_deferred has kept an exception on any. Return whether any rank passes `flag`."""
        error, self._deferred_error = self._deferred_error, None
        failed_rank, has_flag = self.find_maxima([self.rank if error else -1, flag])
        if failed_rank >= 0:
            self.raise_on_all_ranks(error, failed_rank)
        return bool(has_flag)

    def raise_if_any_rank_failed(self, error: Exception | None) -> None:
        """Call raise_on_all_ranks if any rank passes an exception."""
        if (failed_rank := self.find_maximum(self.rank if error else -1)) >= 0:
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
        self._wait_for_work(self._backend.broadcast([message], options))
        return message

    def _wait_for_work(self, work: Any, is_expired: Callable[[], bool] | None = None) -> bool:
        """Like Work.wait, but signal handlers run meanwhile, and the result is False once `is_expired()`."""
        try:
            # A callback of the work's future would abort the process if a peer exits while the interpreter finalizes.
            while not work.is_completed():
                try:
                    work.wait(_POLL_INTERVAL)
                except RuntimeError as error:
                    if "Operation timed out!" not in str(error) or self._is_overdue():
                        raise
                    if is_expired and is_expired():
                        return False
            return bool(work.wait())
        finally:
            # The backend's destructor would block the exit for the work, while a peer waits for this rank elsewhere.
            if not work.is_completed():
                ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._backend))
