"""The background thread that transfers a Lab's updates and models."""

import atexit
import http
import io
import math
import tempfile
import threading
import time
from concurrent import futures
from contextlib import AbstractContextManager, suppress
from dataclasses import dataclass, field
from http.client import HTTPResponse
from typing import Any

from jinhollow.backup import WeightBackup
from jinhollow.client import Status
from jinhollow.encoding import EncodedUpdate, iterate_data, read_shapes
from jinhollow.errors import ApiError, LabRemovedError
from jinhollow.reporter import Reporter, logger
from jinhollow.shard import Shard, compute_shard
from jinhollow.tensors import Tensors
from jinhollow.waiter import POLL_SECONDS, NodeWaiter, StoppedError, find_final_error, start_call
from jinhollow.weights import ModelBinding

_STOP_TIMEOUT_SECONDS = 5.0
# Until an upload has been timed, it is assumed to take this many times as long as a download.
_ASSUMED_UPLOAD_FACTOR = 10
# An upload that outlasts its round is cancelled after this fraction of a period. A shorter one gives the link's rate.
_MIN_CANCELLED_UPLOAD_FRACTION = 1 / 4
# A model of this size is downloaded into a temporary file, and then overwrites the previous base.
_LARGE_BASE_BYTES = 128 << 20
# A lab learns of its removal before the model of that round exists, and its peers may disconnect before it arrives.
_LAST_MODEL_TIMEOUT_SECONDS = 60.0
# A smaller share of the carried work is dropped, or a lab that is clipped in every round would carry it forever.
_MIN_CARRIED_SHARE = 0.05
# The audit refuses an update that consists mostly of earlier ones, so at most this many in a row have a remainder.
_MAX_REMAINDER_ROUNDS = 4


@dataclass(frozen=True)
class RoundResult:
    """The certified decision on this lab's update in one round."""

    round: int
    accepted: bool
    reason: str | None
    """None if accepted; otherwise "missing", "rejected", "equivocation" or "banned"."""
    model_moved: bool = field(default=True, compare=False)
    """False if the round had too few updates, or a rollback or a skipped aggregate discarded them."""


@dataclass(frozen=True)
class Remainder:
    """What the aggregate has clipped from an update with carried work: `factor` times (`base` minus the snapshot)."""

    factor: float
    base: WeightBackup
    carried_share: float


@dataclass
class OpenRound:
    """The state of one round that the training thread and the synchronizer share."""

    number: int
    base: Tensors
    """The certified weights of the previous round. Rounds with equal `model_hash` share this object.

    Once the snapshot is taken, the training thread reads it only after retain_base.
    """
    model_hash: str
    shard: Shard
    is_paused: bool
    period_seconds: float
    was_published: bool
    """Whether the node already had an update for the round, from an earlier trainer process."""
    confirmation_time: float
    """The last time.monotonic() at which a current node had no newer model than `base`."""
    rollback_round: int
    """The last round that ended with a rollback, or 0."""
    work_round_count: int = 1
    """The number of rounds whose work the update may contain. A remainder counts as one."""
    is_superseded: bool = False
    """Whether the node has reported the next round."""
    was_refused: bool = False
    """Whether the update was invalid or rejected. It is final once the next round is announced."""
    was_missing: bool = False
    """Whether the certified decision is "missing". It is final before the next model is downloaded."""
    publish_time: float = math.inf
    """The time.monotonic() at which the snapshot is due. It leaves a margin for a slower upload than expected."""
    last_publish_time: float = math.inf
    """The same without the margin, in which a short update continues to train."""
    is_deferred: bool = False
    """Whether a first update was too short at `publish_time`. It may still be published by `last_publish_time`."""
    snapshot_taken: threading.Event = field(default_factory=threading.Event)
    step_count: int = 0
    """The steps since the previous snapshot. It is set before `snapshot_taken`."""
    carried_share: float = 0.0
    """The share of the work of unmoved rounds that the update contains. It is set before `snapshot_taken`."""
    accepted_participants: set[int] = field(default_factory=set)
    remainder: Remainder | None = None
    """It is final once the next round is announced."""
    update: EncodedUpdate | None = None
    upload_end_time: float = math.inf
    """The time.monotonic() at which the node took or refused the update."""
    was_uploaded: bool = False
    """Whether the node has confirmed the update. It is set before `upload_end_time`."""
    _base_claims: dict[str, bool] = field(default_factory=dict)

    @property
    def has_deferred_steps(self) -> bool:
        """Whether the update was deferred and the round lacks it, so that its steps go into the next round."""
        return self.is_deferred and (self.was_missing or not self.snapshot_taken.is_set())

    def retain_base(self) -> bool:
        """Keep `base` as it is, and return False if the next model, which has arrived in full, is overwriting it."""
        return self._base_claims.setdefault("is_retained", True)  # setdefault is atomic.

    def recycle_base(self) -> bool:
        """Report whether the next model may overwrite `base`."""
        is_unused = self.snapshot_taken.is_set() and not self.has_deferred_steps
        return is_unused and not self._base_claims.setdefault("is_retained", False)


def _is_paused(status: Status, network: Any) -> bool:
    # The phase also covers a network that has yet to vote for the node's protocol version.
    return status.phase == "paused" or network["settings"]["state"] == "paused"


def _write_data(file: io.BufferedIOBase, data: memoryview) -> None:
    try:
        file.write(data)
        file.flush()
    except OSError as error:  # It would count as a connection error, and be retried without end.
        raise RuntimeError(
            f"cannot store the model's download in {tempfile.gettempdir()}: {error}; "
            "set TMPDIR to a directory with 4 free bytes per parameter"
        ) from error


_running_synchronizers: set["Synchronizer"] = set()


# Handlers run in reverse order of registration, so this one follows any that the program registers for Lab.close.
@atexit.register
def _stop_synchronizers() -> None:
    """The interpreter aborts if it finalizes while a daemon thread is inside a PyTorch operation."""
    for synchronizer in list(_running_synchronizers):
        synchronizer.stop()


class Synchronizer:
    """Downloads each certified model and publishes each snapshot, retrying while the node is unavailable.

    The training thread writes `snapshot` once per OpenRound and then sets its `snapshot_taken`. This thread has
    finished reading `snapshot` before it announces the next OpenRound, so the buffer needs no lock.
    """

    def __init__(self, waiter: NodeWaiter, binding: ModelBinding, snapshot: Tensors, *, overlap: bool) -> None:
        self.snapshot = snapshot
        self.results: list[RoundResult] = []
        self.has_new_step = False
        """Set by the training thread at each step, and cleared by this one at the end of each round."""
        self.reporter = Reporter(waiter.client)
        self._waiter, self._client = waiter, waiter.client
        self._binding = binding
        self._upload_seconds = 0.0  # The estimate for the link, which one stalled upload at most doubles.
        self._last_upload_seconds = 0.0  # Zero until an upload has been timed.
        # Without `overlap`, an estimate from a stalled first upload would leave the next update a single step.
        self._trusts_first_upload = overlap
        self._download_start_time = self._upload_start_time = math.inf  # of the last attempt
        self._next_result_round = 0
        self._remainder_round_count = 0  # The number of further updates that may have a remainder.
        self._latest_round: OpenRound | None = None
        self._error: Exception | None = None
        self._changed = threading.Condition()
        self._thread = threading.Thread(target=self._run, name="jinhollow", daemon=True)
        self._thread.start()
        _running_synchronizers.add(self)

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
        _running_synchronizers.discard(self)
        self._waiter.stopped.set()
        deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
        self._thread.join(_STOP_TIMEOUT_SECONDS)
        self.reporter.stop(max(deadline - time.monotonic(), POLL_SECONDS))

    def _run(self) -> None:
        try:
            open_round = None
            while open_round := self._open_next_round(open_round):
                if self._wait_for_snapshot(open_round):
                    self._publish_snapshot(open_round)
        except StoppedError:
            pass
        except Exception as error:  # noqa: BLE001 - wait_for_round raises it in the training thread.
            self._announce_round(None, [], error)

    def _announce_round(
        self, open_round: OpenRound | None, results: list[RoundResult], error: Exception | None
    ) -> None:
        with self._changed:
            self._latest_round, self._error = open_round or self._latest_round, error
            self.results += results
            self._changed.notify_all()

    def _open_next_round(self, previous: OpenRound | None) -> OpenRound | None:
        """Wait until the model of `previous` or a later one is certified, and announce the newest.

        During a pause, only a round with another model is announced. The result is None if no update can follow.
        """
        awaited_round, results, last_model_deadline = previous.number if previous else 0, [], math.inf
        while True:
            request_time = time.monotonic()
            if not (status := self._waiter.poll_status(awaited_round + 1)):
                continue
            error, last_round, status_time = find_final_error(status), status.finalized_round, time.monotonic()
            if isinstance(error, LabRemovedError):
                if not previous:
                    raise error
                last_round = status.decided_round
                last_model_deadline = min(last_model_deadline, request_time + _LAST_MODEL_TIMEOUT_SECONDS)
            is_overdue = error is not None and (status.key_refused or request_time >= last_model_deadline)
            if status.finalized_round < last_round and not is_overdue:
                self._waiter.stopped.wait(POLL_SECONDS)
                continue
            results += self._fetch_results(previous, status, last_round) if previous else []
            open_round, has_newer_model = None, status.finalized_round >= awaited_round
            # A lab that misses a rollback would keep the steps that it has undone.
            may_miss_rollback = status.last_rollback_unknown and previous is not None and error is None
            if has_newer_model and not may_miss_rollback:
                network = self._waiter.retry_request(self._client.get_network)
                is_same_model = previous and previous.model_hash == status.model_hash
                if previous and is_same_model and previous.is_paused and _is_paused(status, network):
                    awaited_round, has_newer_model = status.finalized_round + 1, False
                else:
                    open_round = self._download_round(status, network, previous, request_time)
            if has_newer_model and not open_round and not is_overdue:
                self._waiter.stopped.wait(POLL_SECONDS)
                continue
            if open_round:
                self._update_publish_time(open_round, status, time.monotonic() - status_time)
            if previous and not has_newer_model:
                previous.confirmation_time = request_time
            if is_overdue:
                logger.warning("the node gets no further model, so this lab's last one may not be the network's newest")
            self._log_results(previous, status, results)
            if previous and open_round and not previous.is_paused:
                self._warn_of_idle_round(previous)
            self._announce_round(open_round, results, error)
            if error or open_round:
                return None if error else open_round
            results = []

    def _download_round(
        self, status: Status, network: Any, previous: OpenRound | None, request_time: float
    ) -> OpenRound | None:
        """Return the round after `status.finalized_round`, or None if the node lacks its base model."""
        work_round_count = 1
        if previous:
            previous.is_superseded = True
            if previous.snapshot_taken.is_set() and previous.model_hash == status.model_hash:
                # If over a third of the weight carries work, the clip norm allows for it.
                weights = [0 if member.get("removed") else member.get("weight", 1) for member in network["members"]]
                carrier_weight = sum(weights[participant] for participant in previous.accepted_participants)
                if 3 * carrier_weight <= sum(weights):
                    self._remainder_round_count = _MAX_REMAINDER_ROUNDS
                elif not previous.carried_share:  # Otherwise a minority may have carried the earlier rounds' work.
                    self._remainder_round_count = 0
            if previous.model_hash == status.model_hash:
                work_round_count = previous.work_round_count + previous.snapshot_taken.is_set()
            elif previous.remainder:
                work_round_count = 2
        try:
            base = self._download_base(status, previous)
        except ApiError as error:
            if error.code in ("not_found", "pruned"):  # The node is catching up.
                return None
            raise
        if not self._upload_seconds:
            download_seconds = time.monotonic() - self._download_start_time
            assumed_seconds = min(_ASSUMED_UPLOAD_FACTOR * download_seconds, network["round_period_seconds"] / 4)
            self._upload_seconds = max(download_seconds, assumed_seconds)
        self._next_result_round = self._next_result_round or status.finalized_round + 1
        return OpenRound(
            number=status.finalized_round + 1,
            base=base,
            model_hash=status.model_hash,
            shard=compute_shard(network["members"], status.participant),
            is_paused=_is_paused(status, network),
            period_seconds=network["round_period_seconds"],
            was_published=status.published,
            confirmation_time=request_time,
            rollback_round=status.last_rollback["agreed_round"] if status.last_rollback else 0,
            work_round_count=work_round_count,
        )

    def _download_base(self, status: Status, previous: OpenRound | None) -> Tensors:
        if previous and previous.model_hash == status.model_hash:
            return previous.base

        def open_model() -> AbstractContextManager[HTTPResponse]:
            self._download_start_time = time.monotonic()
            return self._client.open_model(status.finalized_round, POLL_SECONDS)

        def download_into_memory() -> Tensors:
            with open_model() as stream:
                return self._binding.read_base(stream, read_shapes(stream), self._binding.allocate_base())

        if sum(tensor.nbytes for tensor in self.snapshot.values()) < _LARGE_BASE_BYTES:
            return self._waiter.retry_request(download_into_memory)
        with tempfile.TemporaryFile() as file:

            def download_into_file() -> dict[str, list[int]]:
                file.seek(0)
                with open_model() as stream:
                    for data in iterate_data(stream, shapes := read_shapes(stream)):
                        _write_data(file, data)
                return shapes

            shapes = self._waiter.retry_request(download_into_file)
            file.seek(0)
            base = previous.base if previous and previous.recycle_base() else self._binding.allocate_base()
            return self._binding.read_base(file, shapes, base)

    def _wait_for_snapshot(self, open_round: OpenRound) -> bool:
        """Keep `publish_time` current until the snapshot is taken. Return False if the round ends first."""
        # The polls have their own thread, so that a stalled one does not delay the upload.
        result = start_call(lambda: self._poll_until_snapshot(open_round))
        while not result.done():
            if open_round.snapshot_taken.wait(POLL_SECONDS / 10):
                return True
        result.result()
        return open_round.snapshot_taken.is_set()

    def _poll_until_snapshot(self, open_round: OpenRound) -> None:
        while True:
            request_time = time.monotonic()
            if status := self._waiter.poll_status():
                if status.finalized_round >= open_round.number or find_final_error(status):
                    return
                open_round.confirmation_time = request_time
                self._update_publish_time(open_round, status)
            if open_round.snapshot_taken.wait(POLL_SECONDS):
                return

    def _update_publish_time(self, open_round: OpenRound, status: Status, status_age_seconds: float = 0) -> None:
        if status.current and status.round == open_round.number:
            advised_time = time.monotonic() - status_age_seconds + status.seconds_to_publish
            min_seconds, max_seconds = sorted((self._upload_seconds, self._last_upload_seconds))
            open_round.last_publish_time = advised_time - min_seconds
            open_round.publish_time = advised_time - 2 * max_seconds

    def _record_upload(self, seconds: float, min_stall_seconds: float) -> None:
        """Update the estimate. A duration above `min_stall_seconds` at most doubles it, unless it is repeated."""
        max_seconds = max(2 * self._upload_seconds, self._last_upload_seconds, min_stall_seconds)
        self._upload_seconds, self._last_upload_seconds = min(seconds, max_seconds), seconds

    def _publish_snapshot(self, open_round: OpenRound) -> None:
        open_round.update = update = self._binding.encode_update(open_round.base, self.snapshot, open_round.step_count)

        def upload_update() -> bool:
            # The status is cheaper than an upload that the node refuses, which may go on for several rounds.
            # A node that is not current takes the update too, and delivers it as soon as it can.
            status = self._waiter.fetch_status()
            error = find_final_error(status)
            if error or status.finalized_round >= open_round.number:
                cause = error or "the round is finalized"
                logger.warning("round %d: update not published: %s", open_round.number, cause)
                return True
            if status.not_signing_reason or status.round < open_round.number:
                return False
            self._update_publish_time(open_round, status)
            self._send_update(open_round, update)
            return True

        try:
            # Every attempt sends the same bytes, which the node treats as one update.
            while not self._waiter.retry_request(upload_update):
                self._waiter.stopped.wait(POLL_SECONDS)
        except ApiError as error:
            # A diverged round (NaN, or a value out of range) is lost, and the next one starts from certified weights.
            open_round.was_refused = error.code == "invalid_update"
            if error.code == "late":  # The node may have refused before the end of the upload, or held its response.
                doubled_seconds = min(2 * self._upload_seconds, open_round.period_seconds / 8)
                request_seconds = time.monotonic() - self._upload_start_time - error.held_seconds
                min_stall_seconds = math.inf if self._trusts_first_upload and not self._last_upload_seconds else 0
                self._record_upload(max(self._upload_seconds, doubled_seconds, request_seconds), min_stall_seconds)
            if error.status != http.HTTPStatus.CONFLICT and not open_round.was_refused:
                raise
            logger.warning("round %d: update not published: %s", open_round.number, error)
        open_round.upload_end_time = time.monotonic()

    def _send_update(self, open_round: OpenRound, update: EncodedUpdate) -> None:
        """Make one upload attempt. Cancel it if it outlasts the round, since it would delay the next update."""

        def measure_upload() -> float:
            self._client.publish_update(number, update)
            return time.monotonic() - self._upload_start_time - self._client.held_seconds.pop(number, 0)

        number, self._upload_start_time = open_round.number, time.monotonic()
        upload = start_call(measure_upload)
        futures.wait([upload], _MIN_CANCELLED_UPLOAD_FRACTION * open_round.period_seconds)
        with suppress(StoppedError):  # stop() waits for the request in flight.
            while not upload.done():
                status = self._waiter.poll_status(number + 1)
                futures.wait([upload], POLL_SECONDS / 5)
                if status and status.finalized_round >= number and not upload.done():
                    update.is_cancelled = True
                    self._record_upload(open_round.period_seconds, 0)  # The duration is unknown.
                    logger.warning("round %d: upload cancelled, because the round is finalized", number)
                    return
        self._record_upload(upload.result(), open_round.period_seconds / 8)
        open_round.was_uploaded = True

    def _warn_of_idle_round(self, open_round: OpenRound) -> None:
        has_step, self.has_new_step = self.has_new_step, False
        if not has_step and not open_round.snapshot_taken.is_set() and not open_round.was_published:
            logger.warning(
                "round %d passed without a step of the optimizer that was given to Lab; if training is running, "
                "pass every optimizer, and replay a CUDA graph with lab.run_step(graph.replay)",
                open_round.number,
            )

    def _fetch_results(self, previous: OpenRound, status: Status, last_round: int) -> list[RoundResult]:
        """Return the results up to `last_round` that are not fetched yet, without those of paused rounds."""
        results = []
        for number in range(self._next_result_round, last_round + 1):
            page = self._fetch_ledger_page(number, is_required=number == previous.number)
            results += [
                RoundResult(number, entry["outcome"] == "accept", entry.get("reason"), effect["model_moved"])
                for effect in page.get("rounds", [])
                for entry in page["entries"]
                if entry["participant"] == status.participant and not effect["paused"]
            ]
            if number == previous.number:
                accepted = (entry for entry in page.get("entries", []) if entry["outcome"] == "accept")
                previous.accepted_participants = {entry["participant"] for entry in accepted}
            self._next_result_round = number + 1
        previous.was_refused |= RoundResult(previous.number, accepted=False, reason="rejected") in results
        previous.was_missing |= RoundResult(previous.number, accepted=False, reason="missing") in results
        return results

    def _fetch_ledger_page(self, number: int, *, is_required: bool) -> Any:
        def request_page() -> Any:
            try:
                return self._client.get_json(f"/v1/ledger?first_round={number}&last_round={number}")
            except ApiError as error:
                # The node has skipped the round, or must repair its archive. Training need not wait for that.
                if error.code != "not_found" and (is_required or error.code != "unavailable"):
                    raise
                logger.warning("round %d has no result, because the node lacks its decision: %s", number, error)
                return {}

        return self._waiter.retry_request(request_page)

    def _fetch_remainder(self, previous: OpenRound, status: Status) -> Remainder | None:
        """Call this before the download, which may overwrite `previous.base`."""
        number, message = previous.number, "round %d: dropping any carried work that the aggregate has clipped: %s"
        if not previous.carried_share or status.finalized_round != number or status.model_hash == previous.model_hash:
            return None

        def request_clip_factors() -> dict[int | None, float]:
            try:
                return {entry["participant"]: entry["clip_factor"] for entry in self._client.get_contributions(number)}
            except ApiError as error:  # Training does not wait for the repair of an aggregate.
                logger.warning(message, number, error)
                return {}

        clip_factor = self._waiter.retry_request(request_clip_factors).get(status.participant, 1)
        carried_share = (1 - clip_factor) * previous.carried_share
        # Each further round takes at most the clip norm, and a larger remainder could exceed the audit's norm limit.
        # A remainder above the lab's mean work per round could dominate the next update, which is then a replay.
        factor = min(1 - clip_factor, self._remainder_round_count * clip_factor, 1 / previous.work_round_count)
        if not factor or carried_share < _MIN_CARRIED_SHARE:
            return None
        self._remainder_round_count -= 1
        try:
            return Remainder(factor, WeightBackup(previous.base), carried_share)
        except OSError as error:
            logger.warning(message, number, error)
            return None

    def _log_results(self, previous: OpenRound | None, status: Status, results: list[RoundResult]) -> None:
        reasons = {entry["number"]: entry.get("unmoved_reason") for entry in status.recent_rounds}
        for result in results:
            assert previous and status.participant is not None
            if result.accepted:
                logger.info("round %d: update accepted", result.round)
                self.reporter.log_clipping(result.round, status.participant)
            else:
                logger.warning("round %d: update excluded (%s)", result.round, result.reason)
                if result.round == previous.number:
                    self.reporter.log_explanation(result.round, status.participant)
            if not result.model_moved:
                reason = reasons.get(result.round) or f"see `jinhollow explain {result.round}`"
                logger.warning("round %d did not move the model: %s", result.round, reason)
