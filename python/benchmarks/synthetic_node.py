"""A Client that needs no node and holds no model, so that a process's memory and time are those of its Lab. It needs Linux."""

import io
import re
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import torch
from torch import nn

import jinhollow
from jinhollow.encoding import SLICE_ELEMENTS, EncodedUpdate


def read_memory_bytes(pid: int | str = "self", field: str = "VmHWM") -> int:
    return 1024 * int(re.findall(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def reset_peak_memory() -> int:
    """Return the present resident size, from which read_memory_bytes then counts the peak."""
    Path("/proc/self/clear_refs").write_text("5")
    return read_memory_bytes(field="VmRSS")


class ZeroFile(io.BufferedIOBase):
    """A safetensors file of zeros."""

    def __init__(self, shapes: dict[str, list[int]]) -> None:
        self._header = io.BytesIO(next(iter(EncodedUpdate(shapes, {}, lambda _: iter(())))))

    def readinto(self, buffer: Any) -> int:
        if not self._header.readinto(buffer):
            for values in torch.frombuffer(buffer, dtype=torch.float32).split(SLICE_ELEMENTS):
                values.zero_()
        return len(buffer)


class SyntheticClient(jinhollow.Client):
    """A network of one lab. Each update ends its round once `may_end_round` is set, and every model is zero."""

    def __init__(self, model: nn.Module, fragment_count: int) -> None:
        self._shapes = {name: list(tensor.shape) for name, tensor in model.named_parameters()}
        self._fragment_count, self._round, self.may_end_round = fragment_count, 1, threading.Event()

    def get_status(self, round_number: int = 0, wait: float = 0) -> jinhollow.Status:
        time.sleep(0.01 * (round_number > self._round))
        number, count = self._round, self._fragment_count
        hashes = [str(len(range(index or count, number, count))) for index in range(count)]
        times: Any = {"seconds_to_publish": 3000, "round_period_seconds": 3600}
        return jinhollow.Status(number, "open", number - 1, "", 3600, 0, False, fragment_hashes=hashes, **times)

    def get_json(self, path: str, wait: float = 0) -> Any:
        model = {"tensors": [{"name": name, "shape": shape} for name, shape in self._shapes.items()], "recipe_hash": ""}
        network = {"settings": {"state": "running"}, "members": [{}], "model": model, "round_period_seconds": 3600}
        return network | {"fragments": list(map(self._list_rows, range(self._fragment_count))), "tensors": []}

    @contextmanager
    def open_fragment(self, round_number: int, fragment_index: int, wait: float = 0) -> Iterator[Any]:
        entries = self._list_rows(fragment_index)
        yield ZeroFile({one["name"]: [one["row_count"], *self._shapes[one["name"]][1:]] for one in entries})

    def publish_update(self, round_number: int, update: Any) -> str:
        deque(update, maxlen=0)
        self.may_end_round.wait()
        self._round += 1
        return ""

    def _list_rows(self, index: int) -> list[dict[str, Any]]:
        entries = []
        for name, (row_count, *_) in self._shapes.items():
            start, stop = (row_count * (index + offset) // self._fragment_count for offset in (0, 1))
            entries.append({"name": name, "first_row": start, "row_count": stop - start})
        return entries


def run_overlapped_round(
    lab: jinhollow.Lab,
    optimizer: torch.optim.Optimizer,
    client: SyntheticClient | None,
    clock: Callable[[], float] = time.perf_counter,
) -> list[float]:
    """Return the seconds of each step from a round's first to the one that loads its model, with steps_per_round=6.

    No step waits for a transfer. Only rank 0 passes `client`.
    """
    round_number, seconds = lab.round, []
    while lab.round == round_number:
        if client and lab._leader and lab.published_round == round_number:
            client.may_end_round.set()
            while (
                (view := lab._leader.synchronizer.view).round and view.round.number == round_number and not view.error
            ):
                lab._leader.synchronizer.wait_for_change(view, 1)
            client.may_end_round.clear()
        if torch.distributed.is_initialized():
            torch.distributed.barrier()
        start_time = clock()
        optimizer.step()
        if torch.cuda.is_initialized():
            torch.cuda.synchronize()
        seconds.append(clock() - start_time)
    return seconds
