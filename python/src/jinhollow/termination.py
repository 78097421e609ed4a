"""Observes SIGTERM without replacing a handler of the program.

The interpreter writes the number of each signal that has a Python handler to the wakeup socket. So a handler is
installed only where the signal has its default action, and the program may install its own at any time.
"""

import os
import signal
import socket
import threading
import time
from contextlib import suppress

EXIT_CODE = 128 + signal.SIGTERM
INTERRUPT_SECONDS = 3.0
"""The time that a step has to notice the signal. The rest of 10 s is for the next round and the process's exit."""


class _Watcher:
    """The process's single watcher. Only the main thread can start or stop it, but any may poll it."""

    def __init__(self) -> None:
        self._owners: dict[object, float] = {}  # the `interrupt_seconds` of each
        self._sockets: tuple[socket.socket, ...] = ()
        self._previous_descriptor = -1
        self._has_signal = self._is_acknowledged = False
        self._interrupt_time: float | None = None

    @property
    def has_default_action(self) -> bool:
        """Whether the program has no handler of its own, and so expects the signal to end the process."""
        return signal.getsignal(signal.SIGTERM) == self._handle_signal

    def add_owner(self, owner: object, interrupt_seconds: float = INTERRUPT_SECONDS) -> None:
        """The default action raises SystemExit unless the signal is acknowledged within `interrupt_seconds`."""
        if threading.current_thread() is not threading.main_thread():
            return
        if not self._owners:
            self._remove_hooks()
            self._sockets = socket.socketpair()
            for end in self._sockets:
                end.setblocking(False)
            self._previous_descriptor = signal.set_wakeup_fd(self._sockets[1].fileno(), warn_on_full_buffer=False)
        if signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
            signal.signal(signal.SIGTERM, self._handle_signal)
        self._owners[owner] = interrupt_seconds

    def remove_owner(self, owner: object) -> None:
        if self._owners.pop(owner, None) is None or self._owners:
            return
        is_unhandled = self.poll_signal() and self.has_default_action and not self._is_acknowledged
        self._has_signal = False
        if threading.current_thread() is threading.main_thread():
            self._remove_hooks()
        if is_unhandled:
            signal.raise_signal(signal.SIGTERM)

    def poll_signal(self) -> bool:
        """Report whether SIGTERM has arrived."""
        with suppress(OSError):
            if self._sockets:
                numbers = self._sockets[0].recv(4096)
                self._has_signal |= signal.SIGTERM in numbers
                if self._previous_descriptor >= 0:  # An event loop dispatches its handlers from these bytes.
                    os.write(self._previous_descriptor, numbers)
        return self._has_signal

    def acknowledge_signal(self) -> None:
        self._is_acknowledged = True

    def _handle_signal(self, *_: object) -> None:
        if not self.has_default_action:
            return  # The program's handler has called the one that it replaced.
        if not self._owners:  # The last owner was removed by another thread.
            self._remove_hooks()
            signal.raise_signal(signal.SIGTERM)
        self.interrupt_program()

    def interrupt_program(self, *_: object) -> None:
        """A signal handler that raises SystemExit unless an owner acknowledges the signal in time."""
        if self._is_acknowledged or not self._owners:
            return
        self._has_signal = True
        if self._interrupt_time is None:
            self._interrupt_time = time.monotonic() + (seconds := max(self._owners.values()))
            threading.Thread(target=self._repeat_signal, args=(seconds,), name="jinhollow-sigterm", daemon=True).start()
        elif time.monotonic() >= self._interrupt_time:
            self.acknowledge_signal()
            raise SystemExit(EXIT_CODE)

    def _repeat_signal(self, seconds: float) -> None:
        time.sleep(seconds)
        if self._has_signal and not self._is_acknowledged:
            signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGTERM)

    def _remove_hooks(self) -> None:
        if self.has_default_action:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        if self._sockets and (descriptor := signal.set_wakeup_fd(-1)) >= 0:
            with suppress(OSError, ValueError):  # The previous descriptor may have been closed.
                signal.set_wakeup_fd(
                    self._previous_descriptor if descriptor == self._sockets[1].fileno() else descriptor
                )
        for end in self._sockets:
            end.close()
        self._owners, self._sockets, self._interrupt_time = {}, (), None
        self._has_signal = self._is_acknowledged = False


watcher = _Watcher()
if hasattr(os, "register_at_fork"):
    # A worker process must die of SIGTERM, and not report it as its parent's.
    os.register_at_fork(after_in_child=watcher._remove_hooks)
