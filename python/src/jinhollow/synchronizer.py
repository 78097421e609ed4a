"""The background thread that transfers a Lab's updates and models."""

import atexit
import http
import logging
import math
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

import torch

from jinhollow.client import Client, Status
from jinhollow.errors import ApiError, LabRemovedError, RunEndedError
from jinhollow.reporter import REQUEST_ERRORS, Reporter, logger
from jinhollow.shard import Shard, compute_shard
from jinhollow.tensors import Tensors
from jinhollow.weights import ModelBinding

_POLL_SECONDS = 0.5
_STOP_TIMEOUT_SECONDS = 5.0
# A base of this size is overwritten by the next one. A smaller one stays, so that a node that fails during the download
# never leaves close() without certified weights.
_LARGE_BASE_BYTES = 128 << 20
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
    model_moved: bool = field(default=True, compare=False)
    """False if the round had too few updates, or a rollback or a skipped aggregate discarded them."""


@dataclass
class OpenRound:
    """The state of one round that the training thread and the synchronizer share."""

    number: int
    base: Tensors
    """The certified weights of the previous round. Rounds with equal weights share this object.

    Once the snapshot is taken, the training thread reads it only after retain_base.
    """
    shard: Shard
    is_paused: bool
    period_seconds: float
    was_published: bool
    """Whether the node already had an update for the round, from an earlier trainer process."""
    was_refused: bool = False
    """Whether the update was invalid or rejected. It is final once the next round is announced."""
    publish_time: float = math.inf
    """The time.monotonic() by which the snapshot must be taken to meet the deadline."""
    snapshot_taken: threading.Event = field(default_factory=threading.Event)
    step_count: int = 0
    """The steps since the previous snapshot. It is set before `snapshot_taken`."""
    upload_end_time: float = math.inf
    """The time.monotonic() at which the node took or refused the update."""
    overwrite_time: float = -math.inf
    """The time.monotonic() at which the download of the next model last changed `base`."""
    _base_claims: dict[str, bool] = field(default_factory=dict)

    def retain_base(self) -> bool:
        """Keep `base` as it is, and return False if the download of the next model has taken its memory."""
        return self._base_claims.setdefault("is_retained", True)  # setdefault is atomic.

    def recycle_base(self) -> bool:
        """Report whether the download of the next model may overwrite `base`."""
        is_large = sum(tensor.nbytes for tensor in self.base.values()) >= _LARGE_BASE_BYTES
        return is_large and self.snapshot_taken.is_set() and not self._base_claims.setdefault("is_retained", False)


def _is_paused(status: Status, network: Any) -> bool:
    # The phase also covers a network that has yet to vote for the node's protocol version.
    return status.phase == "paused" or network["settings"]["state"] == "paused"


class Synchronizer:
    """Downloads each certified model and publishes each snapshot, retrying while the node is unavailable.

    The training thread writes `snapshot` once per OpenRound and then sets its `snapshot_taken`. This thread has
    finished reading `snapshot` before it announces the next OpenRound, so the buffer needs no lock.
    """

    def __init__(self, client: Client, binding: ModelBinding) -> None:
        self.snapshot = binding.allocate_snapshot()
        self.results: list[RoundResult] = []
        self.has_new_step = False
        """Set by the training thread at each step, and cleared by this one at the end of each round."""
        self.reporter = Reporter(client)
        self._client = client
        self._binding = binding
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
            open_round = self._fetch_round(None)
            while True:
                with self._changed:
                    self._latest_round = open_round
                    self._changed.notify_all()
                if self._wait_for_snapshot(open_round):
                    self._publish_snapshot(open_round)
                next_round = self._fetch_round(open_round)
                if not open_round.is_paused:
                    self._record_result(open_round)
                    self._warn_of_idle_round(open_round)
                open_round = next_round
        except _StoppedError:
            pass
        except Exception as error:  # noqa: BLE001 - wait_for_round raises it in the training thread.
            with self._changed:
                self._error = error
                self._changed.notify_all()

    def _fetch_round(self, previous: OpenRound | None) -> OpenRound:
        """Wait until the model of `previous` or a later one is certified, and download the newest.

        Of a pause, only the first round is returned.
        """
        finalized_round = previous.number if previous else 0
        while True:
            status = self._retry(partial(self._client.get_status, finalized_round + 1, _POLL_SECONDS))
            if status.finalized_round >= finalized_round:
                network = self._retry(self._client.get_network)
                if previous and previous.is_paused and _is_paused(status, network):
                    finalized_round = status.finalized_round + 1
                elif open_round := self._download_base(status, network, previous):
                    return open_round
            self._check_running(status)

    def _read_base(self, round_number: int, previous: OpenRound | None) -> Tensors:
        """Return the weights after `round_number`: the object `previous.base` if they are equal to it."""
        with self._client.open_model(round_number, _POLL_SECONDS) as stream:
            if previous and previous.recycle_base():

                def record_change() -> None:
                    previous.overwrite_time = time.monotonic()

                self._binding.read_base(stream, previous.base, record_change)
                return previous.base if previous.overwrite_time == -math.inf else dict(previous.base)
            base = self._binding.allocate_base()
            self._binding.read_base(stream, base, lambda: None)
        return previous.base if previous and all(map(torch.equal, previous.base.values(), base.values())) else base

    def _download_base(self, status: Status, network: Any, previous: OpenRound | None) -> OpenRound | None:
        start_time = time.monotonic()
        try:
            base = self._retry(lambda: self._read_base(status.finalized_round, previous))
        except ApiError as error:
            if error.code in ("not_found", "pruned"):  # The node is catching up.
                return None
            raise
        # Until an upload has been timed, it is assumed to take as long as a download.
        self._upload_seconds = self._upload_seconds or time.monotonic() - start_time
        return OpenRound(
            number=status.finalized_round + 1,
            base=base,
            shard=compute_shard(network["members"], status.participant),
            is_paused=_is_paused(status, network),
            period_seconds=network["round_period_seconds"],
            was_published=status.published,
        )

    def _wait_for_snapshot(self, open_round: OpenRound) -> bool:
        """Keep `publish_time` current until the snapshot is taken. Return False if the round ends first."""
        while True:
            status = self._retry(self._client.get_status)
            if status.finalized_round >= open_round.number:
                return False
            self._check_running(status)
            self._update_publish_time(open_round, status)
            if open_round.snapshot_taken.wait(_POLL_SECONDS):
                return True

    def _update_publish_time(self, open_round: OpenRound, status: Status) -> None:
        if status.current and status.round == open_round.number:
            open_round.publish_time = time.monotonic() + status.seconds_to_publish - 2 * self._upload_seconds

    def _publish_snapshot(self, open_round: OpenRound) -> None:
        update = self._binding.encode_update(open_round.base, self.snapshot, open_round.step_count)

        def upload_update() -> bool:
            # The status is cheaper than an upload that the node refuses, which may go on for several rounds.
            status = self._client.get_status()
            if status.finalized_round >= open_round.number:
                logger.warning("round %d: update not published: the round is finalized", open_round.number)
                return True
            self._check_running(status)
            if status.not_signing_reason or status.round < open_round.number:
                return False
            self._update_publish_time(open_round, status)
            upload_start_time = time.monotonic()
            self._client.publish_update(open_round.number, update)
            held_seconds = self._client.held_seconds.pop(open_round.number, 0)
            self._upload_seconds = time.monotonic() - upload_start_time - held_seconds
            return True

        try:
            # Every attempt sends the same bytes, which the node treats as one update.
            while not self._retry(upload_update):
                self._stopped.wait(_POLL_SECONDS)
        except ApiError as error:
            # A diverged round (NaN, or a value out of range) is lost, and the next one starts from certified weights.
            open_round.was_refused = error.code == "invalid_update"
            if error.code == "late":  # The refusal does not say how long the upload took.
                doubled_seconds = min(2 * self._upload_seconds, open_round.period_seconds / 8)
                self._upload_seconds = max(self._upload_seconds, doubled_seconds)
            if error.status != http.HTTPStatus.CONFLICT and not open_round.was_refused:
                raise
            logger.warning("round %d: update not published: %s", open_round.number, error)
        open_round.upload_end_time = time.monotonic()

    def _warn_of_idle_round(self, open_round: OpenRound) -> None:
        has_step, self.has_new_step = self.has_new_step, False
        if not has_step and not open_round.snapshot_taken.is_set() and not open_round.was_published:
            logger.warning(
                "round %d passed without a step of the optimizer that was given to Lab; if training is running, "
                "pass every optimizer, and replay a CUDA graph with lab.run_step(graph.replay)",
                open_round.number,
            )

    def _record_result(self, open_round: OpenRound) -> None:
        status = self._retry(self._client.get_status)
        if (participant := status.participant) is None:
            return
        recent = next((entry for entry in status.recent_rounds if entry["number"] == open_round.number), None)
        try:
            decision = self._retry(lambda: self._client.get_origin(open_round.number, participant))
        except ApiError as error:  # The node skipped the round, or the lab was not yet a member.
            logger.log(
                logging.WARNING if recent else logging.DEBUG, "round %d has no decision: %s", open_round.number, error
            )
            return
        model_moved = recent is None or recent["model_moved"]
        result = RoundResult(open_round.number, decision["outcome"] == "accept", decision.get("reason"), model_moved)
        self.results.append(result)
        open_round.was_refused |= result.reason == "rejected"
        if result.accepted:
            logger.info("round %d: update accepted", result.round)
            self.reporter.log_clipping(result.round, participant)
        else:
            logger.warning("round %d: update excluded (%s)", result.round, result.reason)
            self.reporter.log_explanation(result.round, participant)
        if recent and not model_moved:
            logger.warning("round %d did not move the model: %s", result.round, recent.get("unmoved_reason", "unknown"))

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
