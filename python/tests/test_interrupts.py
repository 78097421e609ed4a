"""After SIGTERM a job publishes its steps, whichever function of the client an exception interrupts.

The exception is that of the program's handler, or that of a DataLoader whose workers have died of the same signal.
The handler runs twice if both a batch system and torchrun send the signal.
"""

import asyncio
import contextlib
import gc
import io
import signal
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from types import FrameType
from typing import Any

import pytest
import safetensors.torch
import torch
from support import TIMEOUT_SECONDS, wait_for_download
from test_lifecycle import wait_until
from torch import nn

import jinhollow
from jinhollow.termination import watcher

STEP_COUNT = 6
PACKAGE_DIRECTORY = str(Path(jinhollow.__file__).parent)


class MemoryClient(jinhollow.Client):
    """A network of one lab, which takes half of each update as soon as `may_step` is set."""

    def __init__(self) -> None:
        self.models, self.updates, self._changed = [torch.zeros(4)], [], threading.Condition()
        self.may_step = threading.Event()
        self.may_step.set()

    def get_status(self, round_number: int = 0, wait: float = 0) -> jinhollow.Status:
        with self._changed:
            self._changed.wait_for(lambda: len(self.models) >= round_number, wait)
        number = len(self.models)
        times = {"seconds_to_publish": 100, "round_period_seconds": 120}
        return jinhollow.Status(number, "open", number - 1, str(number), 100, 0, False, **times)

    def get_json(self, path: str, wait: float = 0) -> Any:
        model = {"tensors": [{"name": "weight", "shape": [4]}]}
        network = {
            "settings": {"state": "running"},
            "members": [{}],
            "model": model | {"recipe_hash": ""},
            "round_period_seconds": 120,
        }
        return network | {"fragments": [[{"name": "weight", "first_row": 0, "row_count": 4}]]}

    def get_recipe(self, wait: float = 0) -> bytes:
        return b"{}"

    def open_fragment(self, round_number: int, fragment_index: int, wait: float = 0) -> Any:
        return io.BytesIO(safetensors.torch.save({"weight": self.models[round_number]}))

    def publish_update(self, round_number: int, update: Any) -> str:
        self.updates.append(safetensors.torch.load(b"".join(map(bytes, update)))["weight"])
        self.may_step.wait()
        with self._changed:
            self.models.append(self.models[-1] - self.updates[-1] / 2)
            self._changed.notify_all()
        return ""


def raise_worker_error(*_: object) -> None:
    raise RuntimeError("DataLoader worker (pid 1) is killed by signal: Terminated. ")


@contextlib.contextmanager
def disable_collections() -> Iterator[None]:
    """A collection would add the finalizers of earlier Labs to the calls of one job, which no other job reaches."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


@disable_collections()
def run_job(
    cause: str, interrupted_call: tuple[str, str, int] | None, *, is_loading: bool
) -> tuple[list[float], list[tuple[str, str, int]]]:
    """Return the published step counts, and the caller, the name and the repetition of each call from the last step on.

    That step publishes, or if it `is_loading` is the second that overlaps a round, and rebases onto its model.
    """
    step_count, counts = STEP_COUNT + 2 * is_loading, Counter[tuple[str, str]]()
    model, client, calls = nn.ParameterDict({"weight": torch.zeros(4)}), MemoryClient(), []
    optimizer, model["weight"].grad = torch.optim.SGD(model.parameters(), lr=1), torch.ones(4)

    def trace_call(frame: FrameType, *_: object) -> None:
        if frame.f_code.co_filename.startswith(PACKAGE_DIRECTORY) and "<" not in frame.f_code.co_qualname:
            counts[names := (frame.f_back.f_code.co_qualname, frame.f_code.co_qualname)] += 1
            calls.append((*names, min(counts[names], 2 if is_loading else 1)))
            if calls[-1] == interrupted_call and "worker" not in cause:
                signal.raise_signal(signal.SIGTERM)
            elif calls[-1] == interrupted_call:
                signal.raise_signal(signal.SIGCHLD)

    def start_tracing(*_: object) -> None:
        if float(model["weight"].detach()[0]) == -step_count:
            if is_loading:
                client.may_step.set()
                wait_for_download(lab, 2)
            sys.settrace(trace_call)
            if cause != "handler":
                signal.raise_signal(signal.SIGTERM)

    optimizer.register_step_post_hook(start_tracing)
    signal.signal(signal.SIGTERM, signal.SIG_DFL if cause == "worker" else lambda *_: sys.exit(0))
    signal.signal(signal.SIGCHLD, raise_worker_error)
    lab = jinhollow.Lab(
        model, optimizer, client=client, steps_per_round=STEP_COUNT, overlap=is_loading, evaluate=lambda *_: None
    )
    if is_loading:
        client.may_step.clear()
    with contextlib.suppress(SystemExit, RuntimeError), lab:
        for _ in range(step_count):
            optimizer.step()
        sys.settrace(None)
    sys.settrace(None)
    lab._close_at_exit()
    lab.abort()
    return [value for update in client.updates for value in update.unique().tolist()], list(dict.fromkeys(calls))


@pytest.fixture(autouse=True)
def restore_handler(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.setattr("jinhollow.synchronizer.POLL_SECONDS", 0.01)
    monkeypatch.setattr("jinhollow.waiter.POLL_SECONDS", 0.01)
    monkeypatch.setattr("jinhollow.fragments.BLOCK_ELEMENTS", 2)
    watcher._remove_hooks()  # An earlier test may have left a Lab open.
    child_handler = signal.getsignal(signal.SIGCHLD)
    yield
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGCHLD, child_handler)


@pytest.mark.parametrize(
    ("cause", "is_loading"),
    [
        *(
            pytest.param(cause, False, marks=pytest.mark.quick)
            for cause in ("handler", "worker", "handler and worker", "handler twice")
        ),
        ("handler", True),
        ("worker", True),
    ],
)
def test_steps_are_published_after_exception_in_any_function(cause: str, is_loading: bool) -> None:
    run_job(cause, None, is_loading=is_loading)  # Only a thread's first job allocates its scratch memory.
    expected, (step_counts, calls) = [STEP_COUNT] + [2] * is_loading, run_job(cause, None, is_loading=is_loading)
    calls = calls[: next((index for index, call in enumerate(calls) if call[1] == "Lab.abort"), None)]
    # Without a signal, a loop that ends at a load publishes no more.
    assert step_counts == (expected[:1] if cause == "handler" else expected) and len(calls) > 50
    assert [call for call in calls if run_job(cause, call, is_loading=is_loading)[0] != expected] == []


def open_stepped_lab(client: MemoryClient) -> tuple[nn.Parameter, torch.optim.Optimizer, jinhollow.Lab]:
    model = nn.ParameterDict({"weight": torch.zeros(4)})
    optimizer, model["weight"].grad = torch.optim.SGD(model.parameters(), lr=1), torch.ones(4)
    optimizer.register_step_post_hook(lambda *_: getattr(optimizer, "block_step", int)())
    lab = jinhollow.Lab(model, optimizer, client=client)
    for _ in range(STEP_COUNT):
        optimizer.step()
    return model["weight"], optimizer, lab


@pytest.mark.quick
def test_step_that_hangs_is_published_as_it_is(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("jinhollow.publisher._STEP_SECONDS", 0.1)
    signals, client = [], MemoryClient()
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
    _, optimizer, lab = open_stepped_lab(client)
    optimizer.block_step = lambda: (signal.raise_signal(signal.SIGTERM), wait_until(lambda: client.updates and signals))
    with lab:
        optimizer.step()
    assert [update.tolist() for update in client.updates] == [[STEP_COUNT + 1] * 4] and signals == [signal.SIGTERM]


@pytest.mark.quick
def test_swapped_weights_are_not_published(monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture) -> None:
    monkeypatch.setattr("jinhollow.publisher._STEP_SECONDS", 0.1)
    monkeypatch.setattr("jinhollow.publisher._RESTORE_SECONDS", 0)
    signal.signal(signal.SIGTERM, lambda *_: None)
    weight, optimizer, lab = open_stepped_lab(client := MemoryClient())
    with lab:
        weight.data += 100
        signal.raise_signal(signal.SIGTERM)
        wait_until(lambda: f"{STEP_COUNT} steps are not published unless" in caplog.text)
        weight.data -= 100
        optimizer.step()
        assert [update.tolist() for update in client.updates] == [[STEP_COUNT + 1] * 4]


@pytest.mark.quick
def test_handler_may_close_lab_during_step() -> None:
    _, optimizer, lab = open_stepped_lab(client := MemoryClient())
    signal.signal(signal.SIGTERM, lambda *_: lab.close())
    optimizer.block_step = lambda: signal.raise_signal(signal.SIGTERM)
    optimizer.step()
    assert [update.tolist() for update in client.updates] == [[STEP_COUNT + 1] * 4] and not watcher._owners


async def exit_on_signal(is_handled_by_loop: bool) -> None:
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM if is_handled_by_loop else signal.SIGUSR1, sys.exit)
    signal.raise_signal(signal.SIGTERM)
    await asyncio.sleep(TIMEOUT_SECONDS)


@pytest.mark.quick
@pytest.mark.parametrize("has_with_block", [False, True])
@pytest.mark.parametrize("is_handled_by_loop", [False, True])
def test_steps_are_published_if_later_event_loop_hides_signal(is_handled_by_loop: bool, has_with_block: bool) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL if is_handled_by_loop else lambda *_: sys.exit(0))
    *_, lab = open_stepped_lab(client := MemoryClient())
    with pytest.raises(SystemExit) as raised, lab if has_with_block else contextlib.nullcontext():
        asyncio.run(exit_on_signal(is_handled_by_loop))
    lab._close_at_exit()
    lab.abort()
    assert [update.tolist() for update in client.updates] == [[STEP_COUNT] * 4] and not raised.value.code


@pytest.mark.quick
@pytest.mark.parametrize(
    ("error", "has_event_loop"), [(SystemExit, False), (ValueError, True), (KeyboardInterrupt, True)]
)
def test_other_exit_publishes_nothing(error: type[BaseException], has_event_loop: bool) -> None:
    async def add_handler() -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, sys.exit)

    *_, lab = open_stepped_lab(client := MemoryClient())
    with pytest.raises(error), lab:
        if has_event_loop:
            asyncio.run(add_handler())
        raise error
    assert not client.updates
