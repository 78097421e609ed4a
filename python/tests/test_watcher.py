"""Any thread may use the SIGTERM watcher at any point of another thread's call."""

import itertools
import signal
import sys
import threading
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

import pytest
from support import TIMEOUT_SECONDS, start_thread
from test_lifecycle import wait_until

from jinhollow import termination
from jinhollow.termination import watcher

pytestmark = pytest.mark.quick


def close_first() -> None:
    pass


def close_second() -> None:
    pass


@pytest.fixture(autouse=True)
def reset_watcher() -> Iterator[None]:
    watcher._remove_hooks()  # An earlier test may have left a Lab open.
    yield
    watcher._remove_hooks()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)


def call_with_line_hook(function: Callable[[], object], hook: Callable[[], object]) -> None:
    """Call `hook` before each line of the watcher that `function` runs."""

    def trace_line(frame: FrameType, event: str, _: object) -> Any:
        if event == "line":
            hook()
        return trace_line if frame.f_code.co_filename == termination.__file__ else None

    sys.settrace(trace_line)
    try:
        function()
    finally:
        sys.settrace(None)


def call_with_receive_hook(function: Callable[[], object], event: str, hook: Callable[[Any], object]) -> None:
    """Call hook(socket) at each `event` of the profiler for a socket's recv."""
    sys.setprofile(lambda _, kind, method: kind == event and method.__name__ == "recv" and hook(method.__self__))
    try:
        function()
    finally:
        sys.setprofile(None)


def test_poll_never_blocks_while_main_thread_adds_or_removes_owner() -> None:
    results: list[bool] = []

    def poll_in_thread() -> None:
        results.append(start_thread(watcher.poll_signal).result(TIMEOUT_SECONDS))

    call_with_line_hook(lambda: watcher.add_owner(close_first), poll_in_thread)
    call_with_line_hook(lambda: watcher.remove_owner(close_first), poll_in_thread)
    assert set(results) == {False}


def test_descriptor_stays_open_during_poll() -> None:
    is_polling, is_removed, sockets = threading.Event(), threading.Event(), []

    def wait_for_removal(reader: Any) -> None:
        sockets.append(reader)
        is_polling.set()
        assert is_removed.wait(TIMEOUT_SECONDS) and reader.fileno() >= 0

    watcher.add_owner(close_first)
    poll = start_thread(call_with_receive_hook, watcher.poll_signal, "c_call", wait_for_removal)
    assert is_polling.wait(TIMEOUT_SECONDS)
    watcher._remove_hooks()
    is_removed.set()
    poll.result(TIMEOUT_SECONDS)
    wait_until(lambda: sockets[0].fileno() < 0)


def test_signal_is_kept_if_handler_raises_as_poll_returns(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(watcher, "_run_watchdog", lambda _: None)  # It could read the signal first.
    signal.signal(signal.SIGTERM, lambda *_: None)
    watcher.add_owner(close_first)
    signal.raise_signal(signal.SIGTERM)
    with pytest.raises(SystemExit):
        call_with_receive_hook(watcher.poll_signal, "c_return", sys.exit)
    assert watcher.poll_signal()


def test_owner_is_kept_while_another_thread_removes_the_last_one() -> None:
    def add_owner_during_removal(line_index: int) -> bool:
        """Report whether remove_owner has reached the line."""
        is_paused, is_added, indexes = threading.Event(), threading.Event(), itertools.count()

        def pause_removal() -> None:
            if next(indexes) == line_index:
                is_paused.set()
                assert is_added.wait(TIMEOUT_SECONDS)

        watcher._remove_hooks()
        watcher.add_owner(close_first)
        removal = start_thread(call_with_line_hook, lambda: watcher.remove_owner(close_first), pause_removal)
        removal.add_done_callback(lambda _: is_paused.set())
        assert is_paused.wait(TIMEOUT_SECONDS)
        watcher.add_owner(close_second)
        is_added.set()
        removal.result(TIMEOUT_SECONDS)
        assert watcher._owners == {close_second}
        return next(indexes) > line_index

    assert len(list(itertools.takewhile(add_owner_during_removal, itertools.count()))) > 5
