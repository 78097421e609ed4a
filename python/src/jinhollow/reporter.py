"""The package's logger, and the thread for requests that must not delay an update."""

import contextlib
import http.client
import logging
import math
import queue
import threading
from collections.abc import Callable

from jinhollow.client import Client
from jinhollow.errors import ApiError

logger = logging.getLogger("jinhollow")

REQUEST_ERRORS = (ApiError, OSError, http.client.HTTPException)
_MAX_QUEUED_REQUESTS = 64
_MIN_CLIP_FACTOR = 0.8


def enable_default_logging() -> None:
    """Print each round's outcome to standard error, for as long as the program has not configured logging."""
    if not logger.hasHandlers():
        handler = logging.StreamHandler()
        handler.addFilter(lambda _: logger.handlers == [handler] and not logging.root.handlers)
        logger.addHandler(handler)
        logger.setLevel(logger.level or logging.INFO)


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

    def log_explanation(self, round_number: int, participant: int) -> None:
        """Log why an update was excluded. The node may have to ask its peers."""
        self._submit(lambda: logger.warning("%s", self._client.get_explanation(round_number, participant)["summary"]))

    def log_clipping(self, round_number: int, participant: int) -> None:
        """Warn if the aggregate has kept only a part of an accepted update."""

        def log_clip_factor() -> None:
            for entry in self._client.get_contributions(round_number):
                if entry["participant"] == participant and entry["clip_factor"] < _MIN_CLIP_FACTOR:
                    logger.warning(
                        "round %d: the update was clipped to %.0f%% of its norm; if this lab has more compute than "
                        "its weight of %d says, run `jinhollow roster weights`",
                        round_number,
                        100 * entry["clip_factor"],
                        entry["weight"],
                    )

        self._submit(log_clip_factor)

    def stop(self, timeout: float) -> None:
        """Stop the thread after the queued requests, and wait up to `timeout` seconds for that."""
        self._requests.put(None)
        self._thread.join(timeout)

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
