"""Stops all ranks after the same step, so that a background thread of each can read one consistent snapshot.

The training threads acquire the lock together, at a barrier, for each step and each load. To take it from them, the
background threads stop further requests, and agree on the lowest request count of any rank. The barriers up to that one
complete on every rank, and a later one on none.
"""

import enum
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from jinhollow.control import ControlGroup
from jinhollow.termination import POLL_SECONDS, watcher


class Holder(enum.Enum):
    """The code for which the training thread holds the lock."""

    NONE = enum.auto()
    OPTIMIZER = enum.auto()
    """It may hang, or raise without a release."""
    ITERATION = enum.auto()
    """The loop between the steps of two optimizers. It may never reach the second."""
    CLIENT = enum.auto()


class _Claim(enum.Enum):
    """That of the background thread, which makes only one."""

    NONE = enum.auto()
    RESERVED = enum.auto()
    HELD = enum.auto()
    ENDED = enum.auto()


class WeightLock:
    """While the training thread holds it, the handlers that SIGTERM invokes are deferred."""

    def __init__(self, control: ControlGroup) -> None:
        self._control, self._changed = control, threading.Condition()
        self._holder, self._claim = Holder.NONE, _Claim.NONE
        self._request_count = self._acquisition_count = self._max_request_count = self._edit_count = 0

    @property
    def is_changing(self) -> bool:
        """Whether a step or an edit has begun and not ended."""
        return self._holder == Holder.OPTIMIZER or self._edit_count > 0

    def acquire(self, holder: Holder) -> None:
        """Change the holder. Unless a step or the client holds the lock, wait for all ranks."""
        while not self._pass_barrier(is_closing=False):
            pass  # As after another rank's abort(), only an exception ends the next wait.
        self._set_holder(holder)

    def acquire_for_close(self, is_expired: Callable[[], bool]) -> bool:
        """Like acquire, until `is_expired()`. Return False without the lock if another rank steps."""
        if is_passed := self._pass_barrier(is_closing=True, is_expired=is_expired):
            self._set_holder(Holder.CLIENT)
        return is_passed

    def _pass_barrier(self, *, is_closing: bool, is_expired: Callable[[], bool] | None = None) -> bool:
        """Return False on every rank if only some are closing. None may then change the weights."""
        if self._holder not in (Holder.NONE, Holder.ITERATION):
            return True
        try:
            watcher.defer_handlers()
            if self._holder == Holder.NONE:
                with self._changed:
                    self._wait_until(lambda: self._claim in (_Claim.NONE, _Claim.ENDED))
                    self._request_count += 1
            if all(self._control.find_maxima([is_closing, not is_closing], is_expired)):
                self._holder, self._acquisition_count = Holder.NONE, self._request_count
                return False
        except BaseException:
            watcher.resume_handlers()
            raise
        return True

    def _set_holder(self, holder: Holder) -> None:
        with self._changed:
            self._wait_until(self._may_change_weights)
            self._holder, self._acquisition_count = holder, self._request_count

    def hold_until_next_step(self) -> None:
        """Instead of release, keep the lock for the remaining optimizers of an iteration."""
        self._holder = Holder.ITERATION

    def release(self) -> None:
        """It may be called without the lock. A deferred handler may raise."""
        self._holder = Holder.NONE
        watcher.resume_handlers()

    def abandon(self) -> None:
        """Like release, but a step that has raised still counts as changing the weights."""
        self._holder = self._holder if self._holder == Holder.OPTIMIZER else Holder.NONE
        watcher.resume_handlers()

    @contextmanager
    def hold(self) -> Iterator[None]:
        try:
            self.acquire(Holder.CLIENT)
            yield
        finally:
            self.release()

    @contextmanager
    def hold_for_edit(self) -> Iterator[None]:
        """It is not a collective operation, and defers no handler."""
        with self._changed:
            self._wait_until(lambda: self._claim != _Claim.HELD)
            self._edit_count += 1
        try:
            yield
        finally:
            self._edit_count -= 1

    def reserve(self, find_maximum: Callable[[int], int | None]) -> None:
        """Begin the background thread's claim. `find_maximum` returns None if the other ranks do not answer."""
        watcher.record_progress()
        with self._changed:
            self._claim, request_count = _Claim.RESERVED, self._request_count
        negated_count = find_maximum(-request_count)
        self._max_request_count = self._acquisition_count if negated_count is None else -negated_count

    def try_claim(self, *, is_forced: bool) -> bool:
        """Take the reserved lock if it is free, or with `is_forced` from a step, an iteration or an edit."""
        with self._changed:
            is_idle = self._holder == Holder.NONE and not self.is_changing
            is_free = is_idle and self._acquisition_count >= self._max_request_count
            is_held = self._holder != Holder.CLIENT and (is_free or is_forced)
            self._claim = _Claim.HELD if is_held else _Claim.RESERVED
            return is_held

    def suspend_claim(self) -> None:
        """Undo try_claim, so that a step can end."""
        self._set_claim(_Claim.RESERVED)

    def end_claim(self) -> None:
        self._set_claim(_Claim.ENDED)

    def _set_claim(self, claim: _Claim) -> None:
        with self._changed:
            self._claim = claim
            self._changed.notify_all()

    def _may_change_weights(self) -> bool:
        if self._claim == _Claim.RESERVED:
            return self._holder != Holder.NONE or self._request_count <= self._max_request_count
        return self._claim != _Claim.HELD

    def _wait_until(self, predicate: Callable[[], bool]) -> None:
        while not predicate() and not watcher.is_stalled:
            self._changed.wait(POLL_SECONDS / 10)
