"""Publishes a Lab's last steps after SIGTERM to any rank, wherever the training threads are."""

import math
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from jinhollow.control import ControlGroup
from jinhollow.exchange import WeightExchange
from jinhollow.leader import Leader
from jinhollow.reporter import logger
from jinhollow.schedule import Action, Phase
from jinhollow.termination import POLL_SECONDS, watcher
from jinhollow.transfers import running_threads
from jinhollow.weightlock import WeightLock

# The time that an optimizer's step has to end. Then the weights are published as they are.
_STEP_SECONDS = 5.0
# A validation of swapped weights has as long. Then it is interrupted, and a `finally` block has this time to restore them.
_RESTORE_SECONDS = 3.0
# The time that a load has to end, and that a rank whose shards are needed has to answer.
_REQUIRED_RANK_SECONDS = 20.0
# The time after which rank 0 publishes without the replicas.
_OPTIONAL_RANK_SECONDS = 3.0
# A launcher signals the ranks one after another. One that has no signal after this time sends it to itself.
_FORWARD_SECONDS = 1.0
_STOP_SECONDS = 2.0
# Each PyTorch call releases the interpreter lock, and waits this long for it if the main thread runs Python.
_SWITCH_SECONDS = 1e-4
_Result = TypeVar("_Result")


class Publisher:
    """A thread of each rank. All ranks construct it together.

    It never writes to the model, which may be in a backward pass or in a checkpoint. The training thread makes the last
    load, if it reaches another step or close(). `compute_report(channel)` returns the metadata of an update.
    """

    def __init__(
        self,
        control: ControlGroup,
        lock: WeightLock,
        exchange: WeightExchange,
        leader: Leader | None,
        compute_report: Callable[[ControlGroup], dict[str, float]],
    ) -> None:
        self._channel, self._lock, self._exchange, self._leader = control.open_channel(), lock, exchange, leader
        self._compute_report = compute_report
        self._timeout = _REQUIRED_RANK_SECONDS if exchange.transfers.is_relayed else _OPTIONAL_RANK_SECONDS
        self._start_time = self._stop_time = self.end_time = math.inf
        self.awaits_restore = False
        """Whether the loop has kept other weights in the model for too long. An exception may make it restore its own."""
        self._wakeup = threading.Event()
        running_threads[self.stop] = None
        threading.Thread(target=self._run, name="jinhollow-publisher", daemon=True).start()

    @property
    def is_signalled(self) -> bool:
        """Whether this rank knows of SIGTERM to any rank."""
        return self._start_time < math.inf or watcher.poll_signal()

    @property
    def is_running(self) -> bool:
        return self.end_time == math.inf

    def run_to_end(self) -> None:
        """Publish even if this rank has no signal, and wait for that."""
        self._record_start()
        self._wakeup.set()
        while self.is_running and not watcher.is_stalled:
            time.sleep(POLL_SECONDS / 10)

    def stop(self) -> None:
        """End the thread, after its work if any rank has a signal. The exception of a handler is raised after that."""
        self._stop_time = min(self._stop_time, time.monotonic())
        deadline, error = self._stop_time + _STOP_SECONDS, None
        while self.is_running and (not watcher.is_stalled if self.is_signalled else time.monotonic() < deadline):
            try:
                self._wakeup.set()
                time.sleep(POLL_SECONDS / 100)
            except (SystemExit, Exception) as raised:  # noqa: BLE001 - It is raised below.
                error = raised
        running_threads.pop(self.stop, None)
        if error:
            raise error

    def _record_start(self) -> None:
        watcher.record_progress()
        self._start_time = min(self._start_time, time.monotonic())

    def _run(self) -> None:
        try:
            if self._wait_for_signal():
                self._terminate_lab()
        finally:
            self._lock.end_claim()
            self.end_time = time.monotonic()

    def _wait_for_signal(self) -> bool:
        """Return False if this rank stops first. If another one does, the ranks continue separately."""
        while True:
            self._wakeup.wait(POLL_SECONDS)
            is_stopping = self._stop_time < math.inf
            is_signalled, has_stopped_rank = self._call_with_timeout(
                partial(self._channel.find_maxima, [self.is_signalled, is_stopping])
            )
            if is_signalled or is_stopping:
                return bool(is_signalled)
            self._channel.is_connected &= not has_stopped_rank

    def _terminate_lab(self) -> None:
        self._record_start()
        if self._leader:
            logger.warning("received SIGTERM; publishing the last steps")
        switch_seconds = sys.getswitchinterval()
        try:
            sys.setswitchinterval(min(switch_seconds, _SWITCH_SECONDS))
            self._claim_lock()
            watcher.end_deferral()
            self._publish_steps()
        except Exception as error:  # noqa: BLE001 - The training thread may still publish at its next step.
            if self._leader:
                count = self._leader.schedule.weights.step_count
                logger.warning("%d steps are not published unless the loop reaches another step: %s", count, error)
        finally:
            if switch_seconds > _SWITCH_SECONDS:  # Otherwise another Lab's publisher may have restored it already.
                sys.setswitchinterval(switch_seconds)
            watcher.end_deferral()
        while not watcher.poll_signal() and time.monotonic() < self._start_time + _FORWARD_SECONDS:
            time.sleep(POLL_SECONDS / 10)
        watcher.forward_signal()

    def _call_with_timeout(self, operation: Callable[[], _Result]) -> _Result:
        """Run an `operation` of the channel, and again alone if a rank has exited or does not answer after SIGTERM."""
        deadline = math.inf

        def is_expired() -> bool:
            nonlocal deadline
            if self.is_signalled:
                watcher.record_progress()
                deadline = min(deadline, time.monotonic() + self._timeout)
            return time.monotonic() >= deadline

        is_expired()
        with suppress(RuntimeError), self._channel.limit_waits(is_expired):
            return operation()
        self._channel.is_connected = False
        return operation()

    def _agree_on(self, values: list[int]) -> list[int]:
        return self._call_on_ranks(partial(self._channel.find_maxima, values))

    def _call_on_ranks(self, operation: Callable[[], _Result]) -> _Result:
        """Like _call_with_timeout, but raise if the update needs a rank that is disconnected."""
        result = self._call_with_timeout(operation)
        if self._exchange.transfers.is_relayed and not self._channel.is_connected:
            raise ConnectionError("a rank that holds a shard has stopped or does not answer")
        return result

    def _claim_lock(self) -> None:
        def find_maximum(value: int) -> int | None:
            (value,) = self._agree_on([value])
            return value if self._channel.is_connected or self._channel.rank_count == 1 else None

        self._lock.reserve(find_maximum)
        start_time = time.monotonic()
        while True:
            seconds = time.monotonic() - start_time
            is_held = self._lock.try_claim(is_forced=seconds >= _STEP_SECONDS)
            # The loop may have swapped an average into the model, which it restores before its next step.
            is_ready = is_held and (self._lock.is_changing or self._exchange.has_accepted_weights())
            must_wait, is_overdue, is_restore_overdue, is_late, is_changed, is_changing = self._agree_on(
                [
                    not is_ready,
                    seconds >= _REQUIRED_RANK_SECONDS,
                    seconds >= _STEP_SECONDS + _RESTORE_SECONDS,
                    seconds >= _STEP_SECONDS,
                    is_held and not is_ready,
                    self._lock.is_changing,
                ]
            )
            self.awaits_restore = bool(is_changed and is_late)
            if not must_wait:
                if is_changing and self._leader:
                    logger.warning("a step has not ended within %g s; publishing the weights as they are", seconds)
                return
            self._lock.suspend_claim()
            if is_changed and is_restore_overdue:
                raise RuntimeError("the weights were changed outside the optimizer's step")
            if is_overdue:
                raise TimeoutError(f"a load or a publication has not ended within {_REQUIRED_RANK_SECONDS:g} s")
            time.sleep(POLL_SECONDS if is_changed else POLL_SECONDS / 10)

    def _publish_steps(self) -> None:
        leader, channel, exchange = self._leader, self._channel, self._exchange
        is_nonfinite = self._agree_on([exchange.has_nonfinite_weights()])[0]
        if leader:
            if is_nonfinite:
                leader.schedule.weights.invalidate_weights("a weight is not finite")
            leader.begin_termination()
        while True:
            message = channel.call_deferred(self._choose_action, leader) if leader else None
            action, round_number, has_error = self._agree_on([*(message or [0, 0]), channel.has_deferred_error])
            if has_error:
                channel.raise_deferred_error()
            if action == Action.CONTINUE:
                break
            if action == Action.LOAD:
                load = self._call_on_ranks(
                    partial(channel.broadcast_object, leader.describe_load() if leader else None)
                )
                assert load
                channel.call_deferred(exchange.skip_load, load)
                if leader:
                    leader.schedule.weights.skip_load()
            elif action == Action.PUBLISH:
                is_checked = not self._lock.is_changing
                has_changed = channel.call_deferred(exchange.read_snapshot, round_number, is_checked)
                has_changed, has_error = map(bool, self._agree_on([bool(has_changed), channel.has_deferred_error]))
                if has_error:
                    channel.raise_deferred_error()
                report = self._call_with_timeout(partial(self._compute_report, channel))
                if leader:
                    leader.submit_snapshot(has_changed, report)
        if leader:
            leader.synchronizer.stop(timeout=1)
        exchange.transfers.stop()

    @staticmethod
    def _choose_action(leader: Leader) -> list[int]:
        """Return the action and its round. CONTINUE means that only the training thread has work left."""
        schedule = leader.schedule
        if schedule.phase == Phase.CLOSED and not schedule.weights.pending_sources:
            return [Action.CONTINUE, 0]
        if (action := leader.choose_action()) == Action.BACK_UP:  # No later round could restore it.
            leader.record_backup(False)
        return [action, schedule.round.number]
