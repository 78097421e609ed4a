"""The background thread that transfers a Lab's updates and models."""

import http
import math
import queue
import threading
import time
from concurrent import futures
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

from jinhollow.client import Status
from jinhollow.encoding import EncodedUpdate
from jinhollow.errors import ApiError, FinalError, LabRemovedError, RecipeChangedError
from jinhollow.estimates import UploadEstimate
from jinhollow.messages import NodeView, Round, RoundResult, Submission, Upload, UploadState
from jinhollow.probe import Scorer
from jinhollow.reporter import Reporter, logger
from jinhollow.shard import read_roster
from jinhollow.transfers import Base, Transfers, running_threads
from jinhollow.waiter import POLL_SECONDS, NodeWaiter, StoppedError, find_final_error, start_call

# An upload that outlasts its round is cancelled after this fraction of a period. A shorter one gives the link's rate.
_MIN_CANCELLED_UPLOAD_FRACTION = 1 / 4
# After its last byte, an upload counts as making progress for the time that the node needs to store it at this rate.
_MIN_STORED_BYTES_PER_SECOND = 50e6
# A lab learns of its removal before the model of that round exists, and its peers may disconnect before it arrives.
_LAST_MODEL_TIMEOUT_SECONDS = 60.0
_MAX_STEP_COUNT = 2**32 - 1
_REFUSAL_STATES = {"invalid_update": UploadState.INVALID, "already_published": UploadState.ALREADY_PUBLISHED}


def _list_hashes(status: Status) -> tuple[str, ...]:
    return tuple(status.fragment_hashes or [status.model_hash])


def _is_paused(status: Status, network: Any) -> bool:
    # The phase also covers a network that has yet to vote for the node's protocol version.
    return status.phase == "paused" or network["settings"]["state"] == "paused"


class Synchronizer:
    """Downloads each certified model and publishes each snapshot, retrying while the node is unavailable.

    A Submission gives this thread the snapshot, and the first NodeView of a later round returns it.
    """

    def __init__(
        self, waiter: NodeWaiter, transfers: Transfers, scorer: Scorer, recipe_hash: str | None, *, counts_steps: bool
    ) -> None:
        """`recipe_hash` is that of the only recipe that the Lab can train, or None if it follows the recipe."""
        self._recipe_hash, self._logged_recipe = recipe_hash, None
        self.view = NodeView()
        self.step_time = -math.inf
        """Set by the training thread at each step."""
        self.reporter, self._scorer, waiter.is_starting = Reporter(waiter.client), scorer, False
        self._waiter, self._client, self._transfers = waiter, waiter.client, transfers
        self._bases: dict[int, tuple[str, Base]] = {}  # by fragment, with its hash
        self._submissions: queue.SimpleQueue[Submission] = queue.SimpleQueue()
        self._upload_estimate: UploadEstimate | None = None
        self._download_start_time = self._upload_start_time = math.inf  # of the last attempt
        self._open_time, self._counts_steps = math.inf, counts_steps
        self._next_result_round = 0
        self._changed = threading.Condition()
        self._thread = threading.Thread(target=self._run, name="jinhollow", daemon=True)
        self._thread.start()
        running_threads[self.stop] = None

    def submit_snapshot(self, submission: Submission) -> None:
        self._submissions.put(submission)

    def wait_for_change(self, view: NodeView, timeout: float) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self.view is not view, timeout)

    def stop(self, timeout: float = 5) -> None:
        """Stop the thread after its request in flight, without waiting for a node that does not answer."""
        running_threads.pop(self.stop, None)
        self._scorer.stop()
        if not self._waiter.stopped.is_set():
            self._waiter.stopped.set()
            deadline = time.monotonic() + timeout
            self._thread.join(timeout)
            self.reporter.stop(max(deadline - time.monotonic(), POLL_SECONDS))

    def _run(self) -> None:
        try:
            submission = None
            while open_round := self._open_next_round(submission):
                if submission := self._wait_for_submission(open_round):
                    self._publish_snapshot(open_round, submission)
        except StoppedError:
            pass
        except Exception as error:  # noqa: BLE001 - The training thread raises it.
            self._announce_view(error=error)

    def _announce_view(self, **changes: Any) -> None:
        with self._changed:
            self.view = replace(self.view, **changes)
            self._changed.notify_all()

    def _open_next_round(self, submission: Submission | None) -> Round | None:
        """Wait until the model of the view's round or a later one is certified, and announce the newest.

        During a pause, only a round with another model is announced. The result is None if no update can follow.
        """
        previous, last_model_deadline = self.view.round, math.inf
        awaited_round, results = previous.number if previous else 0, []
        while True:
            request_time = time.monotonic()
            if not (status := self._waiter.poll_status(awaited_round + 1)):
                continue
            error: FinalError | None = find_final_error(status)
            last_round, status_time = status.finalized_round, time.monotonic()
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
            changes: dict[str, Any] = {}
            has_newer_model = status.finalized_round >= awaited_round
            # A lab that misses a rollback would keep the steps that it has undone.
            may_miss_rollback = status.last_rollback_unknown and previous is not None and error is None
            if has_newer_model and not may_miss_rollback:
                network = self._waiter.retry_request(self._client.get_network)
                if (
                    previous
                    and previous.base_hashes == _list_hashes(status)
                    and previous.is_paused
                    and _is_paused(status, network)
                ):
                    awaited_round, has_newer_model = status.finalized_round + 1, False
                else:
                    changes = self._download_round(status, status_time, network)
                    error = error or self._check_recipe(status)
            if has_newer_model and not changes and not is_overdue:
                self._waiter.stopped.wait(POLL_SECONDS)
                continue
            if is_overdue:
                logger.warning("the node gets no further model, so this lab's last one may not be the network's newest")
            if previous:
                self.reporter.log_results(results, status, previous.number)
                if changes and not submission:
                    self._warn_of_idle_round(previous)
            if changes or not has_newer_model:
                changes["confirmation_time"] = request_time
            self._announce_view(**changes, results=self.view.results + tuple(results), error=error)
            if error or "round" in changes:
                self._open_time = time.monotonic()
                return None if error else self.view.round
            results = []

    def _download_round(self, status: Status, status_time: float, network: Any) -> dict[str, Any]:
        """Return the arguments of _announce_view for the round after the finalized one, or none without its base."""
        self._announce_view(is_superseded=True)
        try:
            fetch_step_count = partial(self._client.get_model_step_count, status.finalized_round)
            model_step_count = self._waiter.retry_request(fetch_step_count) if self._counts_steps else 0
            for index, base_hash in enumerate(_list_hashes(status)):
                if index not in self._bases or self._bases[index][0] != base_hash:
                    download = partial(self._download_fragment, status.finalized_round, index)
                    self._bases[index] = base_hash, self._waiter.retry_request(download)
        except ApiError as error:
            if error.code in ("not_found", "pruned"):  # The node is catching up.
                return {}
            raise
        open_round = Round(
            number=status.finalized_round + 1,
            base_hashes=_list_hashes(status),
            roster=read_roster(network, status.participant),
            period_seconds=status.round_period_seconds,
            is_paused=_is_paused(status, network),
            was_published=status.published,
            rollback_round=status.rollback_round,
            model_step_count=model_step_count,
            recipe=self._waiter.fetch_recipe(status) if self._recipe_hash is None else None,
        )
        if not self._upload_estimate:
            self._upload_estimate = UploadEstimate(
                time.monotonic() - self._download_start_time, open_round.period_seconds
            )
            self._next_result_round = open_round.number
        changes = {"publish_time": math.inf, "last_publish_time": math.inf, "is_superseded": False}
        bases = tuple(base for _, base in self._bases.values())
        return changes | {"bases": bases, "round": open_round} | self._read_advice(open_round, status, status_time)

    def _check_recipe(self, status: Status) -> RecipeChangedError | None:
        if status.next_recipe and status.next_recipe != self._logged_recipe:
            self._logged_recipe, effect = status.next_recipe, "stop" if self._recipe_hash else "follow it"
            message = "the labs have voted for another recipe from round %d on, and this trainer will %s"
            logger.warning(message, status.next_recipe["first_round"], effect)
        if self._recipe_hash in (None, status.recipe_hash):
            return None
        return RecipeChangedError(
            f"the labs have changed the recipe from round {status.recipe_round} on; restart the trainer with "
            "the result of Client().get_recipe(), or let it follow the recipe with Lab(on_recipe=...)"
        )

    def _download_fragment(self, round_number: int, index: int) -> Base:
        self._download_start_time = time.monotonic()
        with self._client.open_fragment(round_number, index, POLL_SECONDS) as stream:
            return self._transfers.download_fragment(index, stream, self._waiter.stopped)

    def _read_advice(self, open_round: Round, status: Status, status_time: float) -> dict[str, Any]:
        if not status.current or status.round != open_round.number:
            return {}
        assert self._upload_estimate
        publish_time, last_time = self._upload_estimate.compute_publish_times(status_time + status.seconds_to_publish)
        return {"publish_time": publish_time, "last_publish_time": last_time}

    def _wait_for_submission(self, open_round: Round) -> Submission | None:
        """Keep the view's times current until the snapshot is submitted. Return None if the round ends first."""
        while True:
            # Each poll has its own thread, so that a stalled one does not delay the upload.
            request_time, poll = time.monotonic(), start_call(lambda: (self._waiter.poll_status(), time.monotonic()))
            if submission := self._receive_submission(open_round, poll):
                return submission
            status, status_time = poll.result()
            if status and (status.finalized_round >= open_round.number or find_final_error(status)):
                return None
            if status:
                self._announce_view(
                    confirmation_time=request_time, **self._read_advice(open_round, status, status_time)
                )
            if submission := self._receive_submission(open_round, None):
                return submission

    def _receive_submission(self, open_round: Round, poll: "futures.Future[Any] | None") -> Submission | None:
        """Wait until `poll` is done, or without one for POLL_SECONDS."""
        while True:
            with suppress(queue.Empty):
                submission = self._submissions.get(timeout=POLL_SECONDS / 10 if poll else POLL_SECONDS)
                if submission.round_number == open_round.number:
                    return submission
            if not poll or poll.done():
                return None

    def _publish_snapshot(self, open_round: Round, submission: Submission) -> None:
        index, scores = open_round.fragment_index, self._scorer.get_scores(open_round.number - len(self._bases))
        metadata = {"steps": min(submission.step_count, _MAX_STEP_COUNT), "scores": scores, **submission.report}
        update = self._transfers.encode_update(open_round.number, index, self.view.bases[index], metadata)
        attempt_count = 0  # of those that may have stored the update

        def upload_update() -> UploadState:
            nonlocal attempt_count
            # The status is cheaper than an upload that the node refuses, which may go on for several rounds.
            # A node that is not current takes the update too, and delivers it as soon as it can.
            status = self._waiter.fetch_status()
            error = find_final_error(status)
            if error or status.finalized_round >= open_round.number:
                cause = error or "the round is finalized"
                logger.warning("round %d: update not published: %s", open_round.number, cause)
                return UploadState.LATE
            if status.not_signing_reason or status.round < open_round.number:
                return UploadState.SENDING
            self._announce_view(**self._read_advice(open_round, status, time.monotonic()))
            attempt_count += 1
            return self._send_update(open_round, update)

        try:
            # Every attempt sends the same bytes, which the node treats as one update.
            while (state := self._waiter.retry_request(upload_update)) == UploadState.SENDING:
                self._waiter.stopped.wait(POLL_SECONDS)
        except ApiError as error:
            # A diverged round (NaN, or a value out of range) is lost, and the next one starts from certified weights.
            state, attempt_count = _REFUSAL_STATES.get(error.code, UploadState.LATE), attempt_count - 1
            if error.status != http.HTTPStatus.CONFLICT and state != UploadState.INVALID:
                raise
            if error.code == "late":
                self._record_upload(open_round, time.monotonic() - self._upload_start_time, is_late=True)
            logger.warning("round %d: update not published: %s", open_round.number, error)
        state = UploadState.NOT_STORED if state == UploadState.LATE and not attempt_count else state
        self._announce_view(upload=Upload(open_round.number, state, time.monotonic()))

    def _send_update(self, open_round: Round, update: EncodedUpdate) -> UploadState:
        """Make one upload attempt. Cancel it if it outlasts the round, since it would delay the next update."""

        def measure_upload() -> float:
            self._client.publish_update(number, update)
            return time.monotonic() - self._upload_start_time

        number, self._upload_start_time = open_round.number, time.monotonic()
        cancellation_time = self._upload_start_time + _MIN_CANCELLED_UPLOAD_FRACTION * open_round.period_seconds
        upload = start_call(measure_upload)
        with suppress(StoppedError):  # stop() waits for the request in flight.
            while not futures.wait([upload], POLL_SECONDS / 5).done:
                progress_time = update.read_time + len(update) / _MIN_STORED_BYTES_PER_SECOND
                self._announce_view(upload=Upload(number, UploadState.SENDING, progress_time))
                status = self._waiter.poll_status(number + 1) if time.monotonic() >= cancellation_time else None
                if status and status.finalized_round >= number and not upload.done():
                    update.is_cancelled = True
                    self._record_upload(open_round, open_round.period_seconds, is_late=True)  # The duration is unknown.
                    logger.warning("round %d: upload cancelled, because the round is finalized", number)
                    return UploadState.LATE
        self._record_upload(open_round, upload.result(), is_late=False)
        return UploadState.QUEUED

    def _record_upload(self, open_round: Round, seconds: float, *, is_late: bool) -> None:
        assert self._upload_estimate
        self._upload_estimate.record_upload(seconds, open_round.period_seconds, is_late=is_late)

    def _warn_of_idle_round(self, open_round: Round) -> None:
        if self.step_time < self._open_time and not open_round.was_published and not open_round.is_paused:
            logger.warning(
                "round %d passed without a step of the optimizer that was given to Lab; if training is running, "
                "pass every optimizer, and replay a CUDA graph with lab.run_step(graph.replay)",
                open_round.number,
            )

    def _fetch_results(self, previous: Round, status: Status, last_round: int) -> list[RoundResult]:
        """Return the results up to `last_round` that are not fetched yet, without those of paused rounds."""
        results, clip_factors = [], {entry["number"]: entry.get("clip_factor") for entry in status.recent_rounds}
        for number in range(self._next_result_round, last_round + 1):
            page = self._fetch_ledger_page(number, is_required=number == previous.number)
            results += [
                RoundResult(
                    number,
                    entry["outcome"] == "accept",
                    entry.get("reason"),
                    effect["model_moved"],
                    clip_factors.get(number) or 1,
                )
                for effect in page.get("rounds", [])
                for entry in page["entries"]
                if entry["participant"] == status.participant and not effect["paused"]
            ]
            self._next_result_round = number + 1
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
