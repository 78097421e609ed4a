"""After SIGTERM a job publishes its steps, whichever function of the client an exception interrupts.

The exception is that of the program's handler, or that of a DataLoader whose workers have died of the same signal.
The handler runs twice if both a batch system and torchrun send the signal.
"""

import contextlib
import io
import signal
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from types import FrameType
from typing import Any

import pytest
import safetensors.torch
import torch
from torch import nn

import jinhollow
from jinhollow.termination import watcher

pytestmark = pytest.mark.quick

STEP_COUNT = 3
PACKAGE_DIRECTORY = str(Path(jinhollow.__file__).parent)


class MemoryClient(jinhollow.Client):
    """A network of one lab, which takes half of each update at once."""

    def __init__(self) -> None:
        self.models, self.updates, self._changed = [torch.zeros(4)], [], threading.Condition()

    def get_status(self, round_number: int = 0, wait: float = 0) -> jinhollow.Status:
        with self._changed:
            self._changed.wait_for(lambda: len(self.models) >= round_number, wait)
        number = len(self.models)
        times = {"seconds_to_publish": 100, "round_period_seconds": 120}
        return jinhollow.Status(number, "open", number - 1, str(number), 100, 0, False, **times)

    def get_json(self, path: str, wait: float = 0) -> Any:
        model = {"tensors": [{"name": "weight", "shape": [4]}]}
        return {"settings": {"state": "running"}, "members": [{}], "model": model, "round_period_seconds": 120}

    def get_recipe(self, wait: float = 0) -> bytes:
        return b"{}"

    def open_model(self, round_number: int, wait: float = 0) -> Any:
        return io.BytesIO(safetensors.torch.save({"weight": self.models[round_number]}))

    def publish_update(self, round_number: int, update: Any) -> str:
        self.updates.append(safetensors.torch.load(b"".join(map(bytes, update)))["weight"])
        with self._changed:
            self.models.append(self.models[-1] - self.updates[-1] / 2)
            self._changed.notify_all()
        return ""


def run_job(cause: str, interrupted_call: tuple[str, str] | None) -> tuple[list[float], list[tuple[str, str]]]:
    """Return the published step counts, and the caller and the name of each function from the last step on."""
    model, client, calls = nn.ParameterDict({"weight": torch.zeros(4)}), MemoryClient(), []
    optimizer, model["weight"].grad = torch.optim.SGD(model.parameters(), lr=1), torch.ones(4)

    def trace_call(frame: FrameType, *_: object) -> None:
        if frame.f_code.co_filename.startswith(PACKAGE_DIRECTORY) and "<" not in frame.f_code.co_qualname:
            calls.append((frame.f_back.f_code.co_qualname, frame.f_code.co_qualname))
            if calls[-1] == interrupted_call and "worker" not in cause:
                signal.raise_signal(signal.SIGTERM)
            elif calls[-1] == interrupted_call:
                raise RuntimeError("DataLoader worker (pid 1) is killed by signal: Terminated. ")

    def start_tracing(*_: object) -> None:
        if float(model["weight"].detach()[0]) == -STEP_COUNT:
            sys.settrace(trace_call)
            if cause != "handler":
                signal.raise_signal(signal.SIGTERM)

    optimizer.register_step_post_hook(start_tracing)
    signal.signal(signal.SIGTERM, signal.SIG_DFL if cause == "worker" else lambda *_: sys.exit(0))
    lab = jinhollow.Lab(model, optimizer, client=client, steps_per_round=STEP_COUNT)
    with contextlib.suppress(SystemExit, RuntimeError), lab:
        for _ in range(STEP_COUNT):
            optimizer.step()
        sys.settrace(None)
    sys.settrace(None)
    lab._close_at_exit()
    lab.abort()
    return torch.cat([torch.zeros(0), *client.updates]).unique().tolist(), list(dict.fromkeys(calls))


@pytest.fixture(autouse=True)
def restore_handler(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.setattr("jinhollow.synchronizer.POLL_SECONDS", 0.01)
    monkeypatch.setattr("jinhollow.waiter.POLL_SECONDS", 0.01)
    watcher._remove_hooks()  # An earlier test may have left a Lab open.
    yield
    signal.signal(signal.SIGTERM, signal.SIG_DFL)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: an interrupted load drops overlapped steps")
def test_overlapped_steps_are_published_after_exception_in_load(monkeypatch: pytest.MonkeyPatch) -> None:
    model, client = nn.ParameterDict({"weight": torch.zeros(4)}), MemoryClient()
    optimizer, model["weight"].grad = torch.optim.SGD(model.parameters(), lr=1), torch.ones(4)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))

    def interrupt_load() -> None:
        monkeypatch.undo()
        signal.raise_signal(signal.SIGTERM)

    with pytest.raises(SystemExit), jinhollow.Lab(model, optimizer, client=client, steps_per_round=4, overlap=True):
        monkeypatch.setattr(torch, "clear_autocast_cache", interrupt_load)  # It follows the write of a load.
        while True:
            optimizer.step()
    assert len(client.updates) == 2


@pytest.mark.parametrize("cause", ["handler", "worker", "handler and worker", "handler twice"])
def test_steps_are_published_after_exception_in_any_function(cause: str) -> None:
    step_counts, calls = run_job(cause, None)
    calls = calls[: next((index for index, call in enumerate(calls) if call[1] == "Lab.abort"), None)]
    assert step_counts == [STEP_COUNT] and len(calls) > 50
    assert [call for call in calls if run_job(cause, call)[0] != [STEP_COUNT]] == []
