"""The package's logger, and the thread for requests that must not delay an update."""

import contextlib
import http.client
import logging
import math
import queue
import threading
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from jinhollow.client import Client, Status
from jinhollow.errors import ApiError
from jinhollow.messages import RoundResult

logger = logging.getLogger("jinhollow")

REQUEST_ERRORS = (ApiError, OSError, http.client.HTTPException)
_MAX_QUEUED_REQUESTS = 64
_PROGRESS_SECONDS = 10.0


def enable_default_logging() -> None:
    """Print each round's outcome to standard error, for as long as the program has not configured logging."""
    if not logger.hasHandlers():
        handler = logging.StreamHandler()
        handler.addFilter(lambda _: logger.handlers == [handler] and not logging.root.handlers)
        logger.addHandler(handler)
        logger.setLevel(logger.level or logging.INFO)


class Progress:
    """Logs a download at intervals of _PROGRESS_SECONDS, so a short one not at all."""

    def __init__(self, total_bytes: int) -> None:
        self._total_bytes, self._byte_count, self._log_time = total_bytes, 0, time.monotonic()

    def add_bytes(self, byte_count: int) -> None:
        self._byte_count += byte_count
        if time.monotonic() - self._log_time >= _PROGRESS_SECONDS:
            self._log_time = time.monotonic()
            logger.info("downloaded %.0f of %.0f MB of weights", self._byte_count / 1e6, self._total_bytes / 1e6)


class Reporter:
    """Sends losses and logs explanations. Both are informational, so a request that fails is not repeated."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._requests: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._run, name="jinhollow-reporter", daemon=True)
        self._thread.start()

    def report_loss(self, round_number: int, **losses: float) -> None:
        """Send the keyword arguments of Client.report_loss, unless one is not finite."""
        if all(map(math.isfinite, losses.values())):
            self._submit(lambda: self._client.report_loss(round_number, **losses))

    def log_results(self, results: Iterable[RoundResult], status: Status, trained_round: int) -> None:
        """Log each result, and why the update of `trained_round` was excluded. The node may have to ask its peers."""
        for result in results:
            details: Any = next((entry for entry in status.recent_rounds if entry["number"] == result.round), {})
            if result.accepted:
                logger.info("round %d: update accepted", result.round)
            else:
                logger.warning("round %d: update excluded (%s)", result.round, result.reason)
            if not result.accepted and result.round == trained_round:
                self._submit(partial(self._log_explanation, result.round, status.participant or 0))
            if "clip_warning" in details:
                logger.warning("%s", details["clip_warning"])
            if not result.model_moved:
                reason = details.get("unmoved_reason") or f"see `jinhollow explain {result.round}`"
                logger.warning("round %d did not move the model: %s", result.round, reason)

    def stop(self, timeout: float) -> None:
        """Stop the thread after the queued requests, and wait up to `timeout` seconds for that."""
        self._requests.put(None)
        self._thread.join(timeout)

    def _log_explanation(self, round_number: int, participant: int) -> None:
        logger.warning("%s", self._client.get_explanation(round_number, participant)["summary"])

    def _submit(self, request: Callable[[], None]) -> None:
        if not self._thread.is_alive():  # A framework may evaluate and log after its Lab has closed.
            with contextlib.suppress(*REQUEST_ERRORS):
                request()
        elif self._requests.qsize() < _MAX_QUEUED_REQUESTS:
            self._requests.put(request)

    def _run(self) -> None:
        while request := self._requests.get():
            with contextlib.suppress(*REQUEST_ERRORS):
                request()
