"""The background thread that transfers a Lab's updates and models."""

import atexit
import http
import math
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

from jinhollow.client import Client, Status
from jinhollow.errors import ApiError, LabRemovedError, RunEndedError
from jinhollow.reporter import REQUEST_ERRORS, Reporter, logger
from jinhollow.tensors import Tensors
from jinhollow.weights import ModelBinding

_POLL_SECONDS = 0.5
_STOP_TIMEOUT_SECONDS = 5.0
_Result = TypeVar("_Result")


class _StoppedError(Exception):
    """Unwinds the thread after Synchronizer.stop."""


@dataclass(frozen=True)
class RoundResult:
    """The certified decision on this lab's update in one round."""

    round: int
    accepted: bool
    reason: str | None
    """None if accepted; otherwise "missing", "rejected", "equivocation" or "banned"."""


@dataclass
class OpenRound:
    """The state of one round that the training thread and the synchronizer share."""

    number: int
    base: Tensors
    """The certified weights of the previous round. Never modified."""
    period_seconds: float
    was_published: bool
    """Whether the node already had an update for the round, from an earlier trainer process."""
    was_refused: bool = False
    """Whether the update was invalid or rejected. It is final once the next round is announced."""
    publish_time: float = math.inf
    """The time.monotonic() by which the snapshot must be taken to meet the deadline."""
    snapshot_taken: threading.Event = field(default_factory=threading.Event)


class Synchronizer:
    """Downloads each certified model and publishes each snapshot, retrying while the node is unavailable.

    The training thread writes `snapshot` once per OpenRound and then sets its `snapshot_taken`. This thread has
    finished reading `snapshot` before it announces the next OpenRound, so the buffer needs no lock.
    """

    def __init__(self, client: Client, binding: ModelBinding) -> None:
        self.snapshot = binding.allocate_snapshot()
        self.results: list[RoundResult] = []
        self.reporter = Reporter(client)
        self._client = client
        self._binding = binding
        self._encoded_update, self._update = binding.allocate_update()
        self._upload_seconds = 0.0
        self._logged_obstacle = ""
        self._latest_round: OpenRound | None = None
        self._error: Exception | None = None
        self._changed = threading.Condition()
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run, name="jinhollow", daemon=True)
        self._thread.start()
        # The interpreter aborts if it finalizes while a daemon thread is inside a PyTorch operation.
        atexit.register(self.stop)

    def wait_for_round(self, after: int, timeout: float) -> OpenRound | None:
        """Return the newest round if its number exceeds `after` within `timeout` seconds.

        Raises the exception that terminated the thread, once no newer round is left to return.
        """

        def get_newer_round() -> OpenRound | None:
            return self._latest_round if self._latest_round and self._latest_round.number > after else None

        with self._changed:
            self._changed.wait_for(lambda: get_newer_round() or self._error, timeout)
            newer_round = get_newer_round()
            if newer_round is None and self._error is not None:
                raise self._error
            return newer_round

    def stop(self) -> None:
        """Stop the thread after its request in flight, without waiting for a node that does not answer."""
        atexit.unregister(self.stop)
        self._stopped.set()
        self._thread.join(_STOP_TIMEOUT_SECONDS)
        self.reporter.stop(_STOP_TIMEOUT_SECONDS)

    def _run(self) -> None:
        try:
            open_round = self._fetch_round(finalized_round=0)
            while True:
                with self._changed:
                    self._latest_round = open_round
                    self._changed.notify_all()
                if self._wait_for_snapshot(open_round):
                    self._publish_snapshot(open_round)
                next_round = self._fetch_round(open_round.number)
                self._record_result(open_round)
                open_round = next_round
        except _StoppedError:
            pass
        except Exception as error:  # noqa: BLE001 - wait_for_round raises it in the training thread.
            with self._changed:
                self._error = error
                self._changed.notify_all()

    def _fetch_round(self, finalized_round: int) -> OpenRound:
        """Wait until the model of `finalized_round` or a later one is certified, and download the newest."""
        while True:
            status = self._retry(lambda: self._client.get_status(finalized_round + 1, _POLL_SECONDS))
            if status.finalized_round >= finalized_round and (open_round := self._download_base(status)):
                return open_round
            self._check_running(status)

    def _download_base(self, status: Status) -> OpenRound | None:
        start_time = time.monotonic()
        try:
            weights = self._retry(lambda: self._client.get_weights(status.finalized_round, _POLL_SECONDS))
        except ApiError as error:
            if error.code in ("not_found", "pruned"):  # The node is catching up.
                return None
            raise
        base = self._binding.convert_weights(weights, self._binding.shared)
        # Until an upload has been timed, it is assumed to take as long as a download.
        self._upload_seconds = self._upload_seconds or time.monotonic() - start_time
        period_seconds = self._retry(self._client.get_network)["round_period_seconds"]
        return OpenRound(status.finalized_round + 1, base, period_seconds, status.published)

    def _wait_for_snapshot(self, open_round: OpenRound) -> bool:
        """Keep `publish_time` current until the snapshot is taken. Return False if the round ends first."""
        while True:
            status = self._retry(self._client.get_status)
            if status.finalized_round >= open_round.number:
                return False
            self._check_running(status)
            if status.current and status.round == open_round.number:
                seconds_to_publish = status.seconds_to_publish
                if seconds_to_publish is None:  # A node of version 0.2.0 gives no advice.
                    seconds_to_publish = status.seconds_to_deadline - min(open_round.period_seconds / 8, 5)
                open_round.publish_time = time.monotonic() + seconds_to_publish - 2 * self._upload_seconds
            if open_round.snapshot_taken.wait(_POLL_SECONDS):
                return True

    def _publish_snapshot(self, open_round: OpenRound) -> None:
        start_time = time.monotonic()
        self._binding.compute_update(open_round.base, self.snapshot, self._update)
        encode_seconds = time.monotonic() - start_time

        def upload_update() -> bool:
            # The status is cheaper than an upload that the node refuses, which may go on for several rounds.
            status = self._client.get_status()
            if status.finalized_round >= open_round.number:
                logger.warning("round %d: update not published: the round is finalized", open_round.number)
                return True
            self._check_running(status)
            if status.not_signing_reason or status.round < open_round.number:
                return False
            upload_start_time = time.monotonic()
            self._client.publish_update(open_round.number, self._encoded_update)
            self._upload_seconds = encode_seconds + time.monotonic() - upload_start_time
            return True

        try:
            # Every attempt sends the same bytes, which the node treats as one update.
            while not self._retry(upload_update):
                self._stopped.wait(_POLL_SECONDS)
        except ApiError as error:
            # A diverged round (NaN, or a value out of range) is lost, and the next one starts from certified weights.
            open_round.was_refused = error.code == "invalid_update"
            if error.status != http.HTTPStatus.CONFLICT and not open_round.was_refused:
                raise
            logger.warning("round %d: update not published: %s", open_round.number, error)

    def _record_result(self, open_round: OpenRound) -> None:
        status = self._retry(self._client.get_status)
        if (participant := status.participant) is None:
            return
        try:
            decision = self._retry(lambda: self._client.get_origin(open_round.number, participant))
        except ApiError as error:  # The node skipped the round, or the lab was not yet a member.
            logger.warning("round %d: no decision available: %s", open_round.number, error)
            return
        result = RoundResult(open_round.number, decision["outcome"] == "accept", decision.get("reason"))
        self.results.append(result)
        open_round.was_refused |= result.reason == "rejected"
        if result.accepted:
            logger.info("round %d: update accepted", result.round)
        else:
            logger.warning("round %d: update excluded (%s)", result.round, result.reason)
            self.reporter.log_explanation(result.round, participant)
        for entry in status.recent_rounds:
            if entry["number"] == result.round and not entry["model_moved"]:
                cause = "a rollback or a skipped aggregate discarded its updates"
                if entry["accepted_count"] < entry["required_count"]:
                    cause = f"it accepted {entry['accepted_count']} of the {entry['required_count']} updates required"
                logger.warning("round %d did not move the model: %s", result.round, cause)

    def _check_running(self, status: Status) -> None:
        """Raise if no further round opens for this lab, and log each new cause of a delay."""
        if status.phase == "ended":
            raise RunEndedError(f"the run ended after round {status.finalized_round}")
        if status.phase == "removed":
            raise LabRemovedError(f"the labs voted to remove participant {status.participant} from the roster")
        obstacle = status.stall_reason or status.not_signing_reason or status.upload_problem
        if obstacle and obstacle != self._logged_obstacle:
            logger.info("round %d: the node reports: %s", status.round, obstacle)
        self._logged_obstacle = obstacle

    def _retry(self, request: Callable[[], _Result]) -> _Result:
        """Call `request` until it fails with neither a connection error nor a status of 500 or above."""
        has_warned = False
        while not self._stopped.is_set():
            try:
                return request()
            except REQUEST_ERRORS as error:
                if isinstance(error, ApiError) and error.status < http.HTTPStatus.INTERNAL_SERVER_ERROR:
                    raise
                if not has_warned:
                    logger.warning("node %s is unavailable, retrying: %s", self._client.url, error)
                    has_warned = True
            self._stopped.wait(_POLL_SECONDS)
        raise _StoppedError
