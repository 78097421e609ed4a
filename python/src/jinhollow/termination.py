"""Observes SIGTERM without replacing a handler of the program, and bounds the time from there to the process's exit.

The interpreter writes the number of each signal that has a Python handler to the wakeup socket, also while the main
thread is in native code. So a handler is installed only where the signal has its default action, and the program may
install its own at any time. A watchdog thread reads the socket, and reaches the main thread with SIGURG.
"""

import atexit
import gc
import math
import os
import signal
import socket
import threading
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

EXIT_CODE = 128 + signal.SIGTERM
# The time that a step has to notice the signal. The rest of 10 s is for the next round and the process's exit.
_INTERRUPT_SECONDS = 3.0
# The watchdog takes over after this time without progress, and ends the process after as much again.
_STALL_SECONDS = 4.0
# A program with its own handler may save a checkpoint once its main thread returns, so it has longer.
_HANDLER_STALL_SECONDS = 6.0
_POLL_SECONDS = 0.1
_SIGNALS = (signal.SIGTERM, signal.SIGURG) if os.name == "posix" else ()


class Interruption(SystemExit):
    """Raised in a program with a handler whose main thread has not noticed SIGTERM in time."""


def exit_process() -> NoReturn:
    """Raise SystemExit, and skip the interpreter's last collections, which take seconds once PyTorch is loaded."""
    atexit.register(gc.freeze)
    raise SystemExit(EXIT_CODE)


class _WakeupSocket:
    """Receives the numbers of signals. Any thread or signal handler may poll it, and no method blocks."""

    def __init__(self) -> None:
        self.signal_time = math.inf
        """The time at which SIGTERM was first observed."""
        self._previous_descriptor = -1
        self._reader, self._writer = socket.socketpair()
        for end in (self._reader, self._writer):
            end.setblocking(False)
            # A descriptor that is closed during another thread's poll could be reused before that thread reads it.
            weakref.finalize(self, end.close).atexit = False

    def install_descriptor(self) -> None:
        self._previous_descriptor = signal.set_wakeup_fd(self._writer.fileno(), warn_on_full_buffer=False)

    def restore_descriptor(self) -> None:
        if (descriptor := signal.set_wakeup_fd(-1)) >= 0:
            with suppress(OSError, ValueError):  # The previous descriptor may have been closed.
                signal.set_wakeup_fd(self._previous_descriptor if descriptor == self._writer.fileno() else descriptor)

    def read_signals(self) -> None:
        with suppress(OSError):
            # SIGTERM is recorded before its byte is consumed. Otherwise a concurrent poll would miss it, and the
            # exception of a handler that runs as recv returns would discard it.
            for flags in (socket.MSG_PEEK, 0):
                if signal.SIGTERM in (numbers := self._reader.recv(4096, flags)):
                    self.signal_time = min(self.signal_time, time.monotonic())
            if self._previous_descriptor >= 0:  # An event loop dispatches its handlers from these bytes.
                os.write(self._previous_descriptor, numbers)


class _Watcher:
    """The process's single watcher. Only the main thread can start or stop it, but any may poll it."""

    _owners: set[Callable[[], object]]
    _progress_time: float | None

    def __init__(self) -> None:
        self.framework_handler: object = None
        """A handler that only a framework has installed, and that therefore counts as the default action."""
        self.is_evaluating = False
        """If set, the main thread is interrupted whatever handler the program has."""
        self._socket: _WakeupSocket | None = None
        self._remove_hooks()

    @property
    def has_default_action(self) -> bool:
        """Whether the program has no handler of its own, and so expects the signal to end the process."""
        return signal.getsignal(signal.SIGTERM) == self._handle_signal

    @property
    def _signal_time(self) -> float:
        return wakeup_socket.signal_time if (wakeup_socket := self._socket) else math.inf

    @property
    def _may_interrupt(self) -> bool:
        is_framework_handler = signal.getsignal(signal.SIGTERM) is self.framework_handler
        return self.has_default_action or is_framework_handler or self.is_evaluating

    def add_owner(self, close_owner: Callable[[], object]) -> None:
        """If the main thread stalls after the signal, another thread calls `close_owner`, and the process ends."""
        if threading.current_thread() is not threading.main_thread() or not _SIGNALS:
            return
        if not self._owners:
            self._remove_hooks()
            self._socket = _WakeupSocket()
            self._socket.install_descriptor()
            threading.Thread(
                target=self._run_watchdog, args=(self._socket,), name="jinhollow-sigterm", daemon=True
            ).start()
        for number in _SIGNALS:
            if signal.getsignal(number) == signal.SIG_DFL:
                signal.signal(number, self._handle_signal)
        self._owners.add(close_owner)

    def remove_owner(self, close_owner: Callable[[], object]) -> None:
        if close_owner not in self._owners:
            return
        is_unhandled = self.poll_signal() and self.has_default_action and not self._is_acknowledged
        self._owners.discard(close_owner)
        if self._owners:
            return
        if threading.current_thread() is threading.main_thread():
            self._remove_hooks()
        elif wakeup_socket := self._socket:
            wakeup_socket.signal_time = math.inf
        if is_unhandled:
            signal.raise_signal(signal.SIGTERM)

    def poll_signal(self) -> bool:
        """Report whether SIGTERM has arrived."""
        if wakeup_socket := self._socket:
            wakeup_socket.read_signals()
        return self._signal_time < math.inf

    def acknowledge_signal(self) -> None:
        """Promise to call record_progress regularly, until end_termination or remove_owner."""
        self._is_acknowledged = True
        self.record_progress()

    def record_progress(self) -> None:
        self._progress_time = time.monotonic() if self._is_acknowledged else self._progress_time

    def end_termination(self) -> None:
        """Leave the rest to the program's or the framework's handler."""
        self._progress_time = math.inf

    def _handle_signal(self, number: int, _: object) -> None:
        if not self._owners and number == signal.SIGTERM and self.has_default_action:
            self._remove_hooks()  # The last owner was removed by another thread.
            signal.raise_signal(signal.SIGTERM)
        with self._main_thread_lock:
            if number == signal.SIGTERM or self._is_acknowledged or not self.poll_signal():
                return
            if not self._may_interrupt:
                self.end_termination()
            elif time.monotonic() >= self._signal_time + _INTERRUPT_SECONDS:
                self.acknowledge_signal()
                if self.has_default_action:
                    exit_process()
                raise Interruption(EXIT_CODE)

    def _run_watchdog(self, wakeup_socket: _WakeupSocket) -> None:
        main_thread, closer = threading.main_thread().ident or 0, None
        while True:
            time.sleep(_POLL_SECONDS)
            if self._socket is not wakeup_socket:
                return
            if not self.poll_signal() or not self._owners:
                continue
            now, progress_time = time.monotonic(), self._progress_time
            is_overdue = self._may_interrupt and now >= self._signal_time + _INTERRUPT_SECONDS
            if not self._is_acknowledged and (is_overdue or (progress_time is None and not self._may_interrupt)):
                signal.pthread_kill(main_thread, signal.SIGURG)
            timeout = _STALL_SECONDS if self._may_interrupt or closer else _HANDLER_STALL_SECONDS
            is_stalled = now >= (progress_time or self._signal_time) + timeout
            if closer and (is_stalled or not closer.is_alive()):
                os._exit(EXIT_CODE)
            if is_stalled:
                self._main_thread_lock.acquire()  # The main thread stops at its next Python instruction.
                signal.pthread_kill(main_thread, signal.SIGURG)
                self.acknowledge_signal()
                (closer := threading.Thread(target=self._close_owners, daemon=True)).start()

    def _close_owners(self) -> None:
        for close_owner in list(self._owners):
            close_owner()

    def _remove_hooks(self) -> None:
        for number in _SIGNALS:
            if signal.getsignal(number) == self._handle_signal:
                signal.signal(number, signal.SIG_DFL)
        if self._socket:
            self._socket.restore_descriptor()
        self._socket, self._is_acknowledged = None, False
        self._owners, self._progress_time = set(), None
        self._main_thread_lock = threading.RLock()


watcher = _Watcher()
if _SIGNALS:  # A worker process must die of SIGTERM, and not report it as its parent's.
    os.register_at_fork(after_in_child=watcher._remove_hooks)
