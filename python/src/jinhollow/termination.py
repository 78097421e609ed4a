"""Observes SIGTERM, defers the program's handlers while the weights change, and ends a process that has no handler.

The interpreter writes the number of each signal that has a Python handler to the wakeup socket, also while the main
thread is in native code. So a handler stays installed only where the signal has its default action, and the program may
install its own at any time. A watchdog thread reads the socket, and reaches the main thread with SIGURG.
"""

import math
import os
import signal
import socket
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from types import FrameType
from typing import Any, NoReturn

EXIT_CODE = 128 + signal.SIGTERM
POLL_SECONDS = 0.1
# The time that the main thread has to reach a step, before it is interrupted wherever it is.
_INTERRUPT_SECONDS = 3.0
# The further time that it has to return from native code.
_NATIVE_SECONDS = 2.0
# A loop that still steps this long after its handler has passed the signal on has set no flag. SIGKILL follows at 30 s.
_CHAINED_SECONDS = 20.0
# Nothing waits for a publication that has made no progress for this long, as on a GPU that hangs.
_STALL_SECONDS = 10.0
_SIGNALS = (signal.SIGTERM, signal.SIGURG) if os.name == "posix" else ()
# A DataLoader's handler of SIGCHLD raises if SIGTERM to the process group has killed its workers.
_DEFERRED_SIGNALS = (signal.SIGTERM, signal.SIGCHLD) if _SIGNALS else ()


class Interruption(SystemExit):
    """Raised in a main thread that has not reached a step in time, unless the signal has its default action."""


def exit_process() -> NoReturn:
    watcher.acknowledge_signal()
    raise SystemExit(EXIT_CODE)


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


class _WakeupSocket:
    """Receives the numbers of signals. Any thread or signal handler may poll it, and no method blocks."""

    def __init__(self) -> None:
        self.signal_time = math.inf
        """The time at which SIGTERM was first observed."""
        self.install_count = 0
        """It exceeds 1 once the program has replaced the descriptor, as an event loop with a signal handler does."""
        self._previous: tuple[int, os.stat_result] | None = None
        self._reader, self._writer = socket.socketpair()
        for end in (self._reader, self._writer):
            end.setblocking(False)

    def __del__(self) -> None:
        """A descriptor that is closed during another thread's poll could be reused before that thread reads it."""
        self._reader.close()
        self._writer.close()

    def install_descriptor(self) -> bool:
        """Return whether it was not installed."""
        previous = signal.set_wakeup_fd(self._writer.fileno(), warn_on_full_buffer=False)
        if previous != self._writer.fileno():
            self.install_count, self._previous = self.install_count + 1, None
            with suppress(OSError):  # It is -1, or closed.
                self._previous = previous, os.fstat(previous)
        return previous != self._writer.fileno()

    def restore_descriptor(self) -> None:
        descriptor = signal.set_wakeup_fd(-1)
        with suppress(OSError, ValueError):
            signal.set_wakeup_fd(self._find_previous() if descriptor == self._writer.fileno() else descriptor)

    def record_signal(self) -> None:
        self.signal_time = min(self.signal_time, time.monotonic())

    def read_signals(self) -> None:
        with suppress(OSError):
            # SIGTERM is recorded before its byte is consumed. Otherwise a concurrent poll would miss it, and the
            # exception of a handler that runs as recv returns would discard it.
            for flags in (socket.MSG_PEEK, 0):
                if signal.SIGTERM in (numbers := self._reader.recv(4096, flags)):
                    self.record_signal()
            os.write(self._find_previous(), numbers)  # An event loop dispatches its handlers from these bytes.

    def _find_previous(self) -> int:
        """Return the descriptor that this one has replaced, or -1 if its number now belongs to another file."""
        previous = self._previous
        return previous[0] if previous and os.path.samestat(previous[1], os.fstat(previous[0])) else -1


@dataclass(frozen=True)
class _HandlerProxy:
    """Stands in for a handler of the program."""

    handler: Callable[[int, FrameType | None], Any]

    def __call__(self, number: int, frame: FrameType | None) -> None:
        watcher.dispatch_signal(number, partial(self.handler, number, frame))


def _get_handler(number: int) -> object:
    handler = signal.getsignal(number)
    return handler.handler if isinstance(handler, _HandlerProxy) else handler


class _Watcher:
    """The process's single watcher. Only the main thread can start or stop it, but any may poll it."""

    _is_acknowledged: bool
    _is_chained: bool
    _owners: set[Callable[[], object]]
    _deferred_calls: list[Callable[[], object]]

    def __init__(self) -> None:
        self.framework_handler: object = None
        """A handler that only a framework has installed, and that therefore counts as the default action."""
        self.is_interruptible = False
        """If set, the main thread catches Interruption, so it gets that whatever handler the program has."""
        self._socket: _WakeupSocket | None = None
        self._remove_hooks()

    @property
    def has_default_action(self) -> bool:
        """Whether the program has no handler of its own, and so expects the signal to end the process."""
        return signal.getsignal(signal.SIGTERM) == self._handle_signal

    @property
    def is_stalled(self) -> bool:
        """Whether record_progress has not been called for a long time, all of it after this process's signal."""
        start_time = max(self._progress_time, self._signal_time if self._signal_time < math.inf else -math.inf)
        return time.monotonic() >= start_time + _STALL_SECONDS

    @property
    def is_chained_exit_due(self) -> bool:
        """Whether the program's handler has passed the signal on to the one that it replaced, _CHAINED_SECONDS ago."""
        return self._is_chained and time.monotonic() >= self._signal_time + _CHAINED_SECONDS

    @property
    def _signal_time(self) -> float:
        return wakeup_socket.signal_time if (wakeup_socket := self._socket) else math.inf

    @property
    def _may_exit(self) -> bool:
        return self.has_default_action or _get_handler(signal.SIGTERM) is self.framework_handler

    @property
    def _must_interrupt(self) -> bool:
        if self._is_acknowledged or time.monotonic() < self._signal_time + _INTERRUPT_SECONDS:
            return False
        is_publishing = any(has_work() for has_work in list(self._owners)) and not self.is_stalled
        return (self._may_exit or self.is_interruptible) and not is_publishing

    def add_owner(self, has_work: Callable[[], object]) -> None:
        """After the signal, the main thread is not interrupted while `has_work()` is true and progress is recorded."""
        if not _is_main_thread() or not _SIGNALS:
            return
        if not self._owners:
            self._remove_hooks()
            self._socket = _WakeupSocket()
            threading.Thread(
                target=self._run_watchdog, args=(self._socket,), name="jinhollow-sigterm", daemon=True
            ).start()
        self._owners.add(has_work)
        self.install_hooks()

    def remove_owner(self, has_work: Callable[[], object]) -> None:
        if has_work not in self._owners:
            return
        is_unhandled = self.poll_signal() and self.has_default_action and not self._is_acknowledged
        self._owners.discard(has_work)
        if self._owners:
            return
        if _is_main_thread():
            self._remove_hooks()
        elif wakeup_socket := self._socket:
            wakeup_socket.signal_time = math.inf
        if is_unhandled:
            signal.raise_signal(signal.SIGTERM)

    def install_hooks(self) -> None:
        """Call it often. An event loop that closes removes the descriptor, and sets its signals to SIG_DFL."""
        if _is_main_thread() and self._owners and self._socket:
            self._socket.install_descriptor()
            for number in _SIGNALS:
                if signal.getsignal(number) == signal.SIG_DFL:
                    signal.signal(number, self._handle_signal)

    def poll_signal(self) -> bool:
        """Report whether SIGTERM has arrived."""
        if wakeup_socket := self._socket:
            wakeup_socket.read_signals()
        return self._signal_time < math.inf

    def assume_hidden_signal(self) -> None:
        """Call it when the program exits. That counts as SIGTERM if an event loop may have hidden the signal."""
        if _is_main_thread() and self._owners and self._socket and self._socket.install_descriptor():
            self._socket.record_signal()
            self.acknowledge_signal()

    def forward_signal(self) -> None:
        """Send SIGTERM to this process unless it has arrived."""
        if self._owners and not self.poll_signal():
            signal.raise_signal(signal.SIGTERM)
            signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGURG)  # It may be asleep.

    def acknowledge_signal(self) -> None:
        """Record that the main thread is acting on the signal, if there was one, and needs no interruption."""
        self._is_acknowledged |= self.poll_signal()

    def record_progress(self) -> None:
        self._progress_time = time.monotonic()

    def defer_handlers(self) -> None:
        """Keep the exceptions that SIGTERM causes out of the main thread, until resume_handlers or end_deferral."""
        if _is_main_thread() and self._owners:
            self._is_deferring = True
            self.install_hooks()
            for number in _DEFERRED_SIGNALS:
                handler = signal.getsignal(number)
                if callable(handler) and handler != self._handle_signal and not isinstance(handler, _HandlerProxy):
                    signal.signal(number, _HandlerProxy(handler))

    def resume_handlers(self) -> None:
        """Call the deferred handlers, which may raise."""
        if _is_main_thread():
            self._is_deferring = False
            try:
                self._call_deferred_handlers()
            finally:
                # While an event loop has taken or removed the descriptor, only a proxy observes the signal.
                if not (wakeup_socket := self._socket) or wakeup_socket.install_count == 1:
                    self._remove_proxies()

    def end_deferral(self) -> None:
        """Let the handlers run at once from now on. Any thread may call it after the signal."""
        self._may_defer = False

    def dispatch_signal(self, number: int, call_handler: Callable[[], object]) -> None:
        if number == signal.SIGTERM and (wakeup_socket := self._socket):
            wakeup_socket.record_signal()
        self._deferred_calls.append(call_handler)
        self._call_deferred_handlers()

    def _call_deferred_handlers(self) -> None:
        if self._deferred_calls and not (self._is_deferring and self._may_defer and self.poll_signal()):
            calls, self._deferred_calls = self._deferred_calls, []
            with ExitStack() as stack:  # Each is called, although an earlier one raises.
                for call_handler in reversed(calls):
                    stack.callback(call_handler)

    def _handle_signal(self, number: int, _: object) -> None:
        if not self._owners and number == signal.SIGTERM and self.has_default_action:
            self._remove_hooks()  # The last owner was removed by another thread.
            signal.raise_signal(signal.SIGTERM)
        if number == signal.SIGTERM and (wakeup_socket := self._socket):
            self._is_chained |= not self.has_default_action
            return wakeup_socket.record_signal()
        self._call_deferred_handlers()
        if self._must_interrupt:
            self.acknowledge_signal()
            raise (SystemExit if self.has_default_action else Interruption)(EXIT_CODE)

    def _run_watchdog(self, wakeup_socket: _WakeupSocket) -> None:
        main_thread, exit_time = threading.main_thread().ident or 0, math.inf
        while True:
            time.sleep(POLL_SECONDS)
            if self._socket is not wakeup_socket:
                return
            if not self.poll_signal() or not self._owners:
                continue
            must_interrupt = self._must_interrupt
            if must_interrupt or (self._deferred_calls and not self._may_defer):
                signal.pthread_kill(main_thread, signal.SIGURG)
            now = time.monotonic()
            exit_time = min(exit_time, now + _NATIVE_SECONDS) if must_interrupt and self._may_exit else math.inf
            if now >= exit_time:
                os._exit(EXIT_CODE)

    def _remove_proxies(self) -> None:
        for number in _DEFERRED_SIGNALS:
            if isinstance(proxy := signal.getsignal(number), _HandlerProxy):
                signal.signal(number, proxy.handler)

    def _remove_hooks(self) -> None:
        self._remove_proxies()
        for number in _SIGNALS:
            if signal.getsignal(number) == self._handle_signal:
                signal.signal(number, signal.SIG_DFL)
        if self._socket:
            self._socket.restore_descriptor()
        self._socket, self._is_acknowledged, self._is_chained = None, False, False
        self._owners, self._progress_time = set(), -math.inf
        self._deferred_calls, self._is_deferring, self._may_defer = [], False, True


watcher = _Watcher()
_fork_state = threading.local()


def _block_signal() -> None:
    _fork_state.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _restore_signal_mask() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _fork_state.mask)


# A worker process must die of SIGTERM, and not report it as its parent's, so it gets none until its hooks are removed.
if _SIGNALS:
    os.register_at_fork(after_in_child=watcher._remove_hooks)
    os.register_at_fork(before=_block_signal, after_in_parent=_restore_signal_mask, after_in_child=_restore_signal_mask)
