"""Waits for a node that may be unreachable or behind the network."""

import hashlib
import http
import queue
import threading
import time
import urllib.error
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from functools import partial
from typing import TypeVar

from jinhollow.client import Client, Status
from jinhollow.control import ControlGroup, find_default_group
from jinhollow.errors import ApiError, LabRemovedError, RunEndedError
from jinhollow.messages import Recipe
from jinhollow.reporter import REQUEST_ERRORS, enable_default_logging, logger
from jinhollow.shard import Roster, Shard, read_roster
from jinhollow.termination import exit_process, watcher

POLL_SECONDS = 0.5
_HEDGE_SECONDS = 1.0
_Result = TypeVar("_Result")


class StoppedError(Exception):
    """Unwinds a thread that waits once NodeWaiter.stopped is set."""


def start_call(function: Callable[[], _Result]) -> Future[_Result]:
    """Call `function` in a daemon thread, or in this thread if the interpreter cannot start one."""
    # The traceback of an error must not lead back to its Future. The cycle would keep the frames of all who raise it,
    # and their files, in a program that has disabled the garbage collector.
    unresolved = [future := Future[_Result]()]

    def resolve_future() -> None:
        try:
            result = function()
        except Exception as error:  # noqa: BLE001 - Future.result raises it.
            unresolved.pop().set_exception(error)
        else:
            unresolved.pop().set_result(result)

    try:
        threading.Thread(target=resolve_future, name="jinhollow-request", daemon=True).start()
    except RuntimeError:  # The process is at its thread limit, or Python 3.12.2 has begun its shutdown.
        resolve_future()
    return future


def find_final_error(status: Status) -> RunEndedError | LabRemovedError | None:
    """Return the reason why no further round opens for this lab, if there is one."""
    if status.phase == "ended":
        return RunEndedError(f"the run ended after round {status.finalized_round}")
    if status.phase == "removed":
        return LabRemovedError(f"the labs voted to remove participant {status.participant} from the roster")
    if status.key_refused:
        return LabRemovedError(
            f"the full nodes refuse the key of participant {status.participant}: "
            "a vote has removed or replaced it while the node was offline"
        )
    if status.current and status.membership == "member" and status.weight == 0:
        return LabRemovedError(f"participant {status.participant} has weight 0, so it only votes and cannot train")
    return None


def find_start_round(first_round: int, round_number: int, rollbacks: Mapping[int, int]) -> int:
    """Return the last round before `first_round` from whose model that of `round_number` descends."""
    for agreed_round, target_round in sorted(rollbacks.items(), reverse=True):
        if first_round <= agreed_round <= round_number:
            round_number = target_round
    return min(round_number, first_round - 1)


class NodeWaiter:
    """Makes the requests of one Lab to a node. Any thread may call it, or set `stopped`."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self.stopped = threading.Event()
        self.is_starting = True
        """If set, SIGTERM stops the requests too, because the training thread makes them."""
        self._has_connected = False
        self._logged_obstacle = ""
        self._recipes = {hashlib.sha256().hexdigest(): b""}  # by hash

    def poll_status(self, round_number: int = 0) -> Status | None:
        """Return the status once round `round_number` is open, or after POLL_SECONDS.

        The result is None if the network may be beyond that status: the node is not current, nor in a final state.
        """
        status = self.retry_request(lambda: self.fetch_status(round_number, POLL_SECONDS))
        obstacle = status.stall_reason or status.not_signing_reason or status.upload_problem
        if download := status.checkpoint_download:
            percentage = 5 * (20 * download["received_bytes"] // download["total_bytes"])
            obstacle = f"it has downloaded {percentage}% of a checkpoint of {download['total_bytes'] / 1e9:.1f} GB"
        if obstacle and obstacle != self._logged_obstacle:
            logger.info("round %d: the node reports: %s", status.round, obstacle)
        self._logged_obstacle = obstacle
        return status if status.current or find_final_error(status) else None

    def fetch_status(self, round_number: int = 0, wait: float = 0) -> Status:
        """Like Client.get_status, but hedge an unanswered request at doubling intervals. The first outcome counts."""
        outcomes: queue.SimpleQueue[Future[Status]] = queue.SimpleQueue()
        timeout = wait + _HEDGE_SECONDS
        while not self._is_stopped():
            start_call(lambda: self.client.get_status(round_number, wait)).add_done_callback(outcomes.put)
            try:
                return outcomes.get(timeout=timeout).result()
            except queue.Empty:
                timeout *= 2
        raise StoppedError

    def fetch_recipe(self, status: Status) -> Recipe:
        """Return the recipe of the round after the finalized one. Its content is requested only once."""
        while status.recipe_hash not in self._recipes:
            try:
                content = self.retry_request(lambda: self.client.get_recipe(round_number=status.recipe_round))
                self._recipes[status.recipe_hash] = content
            except ApiError as error:
                if error.code != "not_found":
                    raise
                logger.warning("waiting for a full node to supply the recipe: %s", error)
                self.stopped.wait(POLL_SECONDS)
        rollbacks = self.retry_request(partial(self.client.get_rollbacks, status.finalized_round))
        start_round = find_start_round(status.recipe_round, status.finalized_round, rollbacks)
        step_count = self.retry_request(partial(self.client.get_model_step_count, start_round))
        return Recipe(self._recipes[status.recipe_hash], status.recipe_round, step_count)

    def retry_request(self, request: Callable[[], _Result]) -> _Result:
        """Call `request` until it fails with neither a connection error nor a status that a restart can cause.

        A failure to connect is raised if the node has never answered, because the URL or the certificate may be wrong.
        """
        has_warned = False
        while not self._is_stopped():
            try:
                result = request()
            except REQUEST_ERRORS as error:
                if self._is_permanent(error):
                    raise
                if has_warned:
                    self.stopped.wait(POLL_SECONDS)
                else:  # The first retry has no delay, which could exceed the margin of a publish in a short period.
                    logger.warning("node %s is unavailable, retrying: %s", self.client.url, error)
                    has_warned = True
            else:
                self._has_connected = True
                return result
        raise StoppedError

    def _is_stopped(self) -> bool:
        if self.is_starting and watcher.poll_signal():
            exit_process()
        return self.stopped.is_set()

    def _is_permanent(self, error: Exception) -> bool:
        if isinstance(error, ApiError):
            # A proxy may have no route to a node that is restarting.
            has_no_route = self._has_connected and (error.status, error.code) == (http.HTTPStatus.NOT_FOUND, "unknown")
            is_temporary = error.status in (http.HTTPStatus.REQUEST_TIMEOUT, http.HTTPStatus.TOO_MANY_REQUESTS)
            return error.status < http.HTTPStatus.INTERNAL_SERVER_ERROR and not (is_temporary or has_no_route)
        return isinstance(error, urllib.error.URLError) and not self._has_connected


def wait_until_current(control: ControlGroup, client: Client | None) -> NodeWaiter | None:
    """Block every rank until the node is in the roster, and current or in a final state. Only rank 0 gets the NodeWaiter."""
    waiters: list[NodeWaiter] = []

    def poll_node() -> None:
        waiters.append(NodeWaiter(client or Client()))
        while (status := waiters[0].poll_status(1)) is None or status.participant is None:
            time.sleep(POLL_SECONDS / 5)

    enable_default_logging()
    control.call_on_leader(poll_node)
    return waiters[0] if waiters else None


def fetch_round(
    control: ControlGroup, client: Client | None, *, needs_recipe: bool = False
) -> tuple[int, Roster, Recipe | None]:
    """Return the open round, its roster and its recipe on every rank, once the roster has the lab and the node is current."""
    waiter = wait_until_current(control, client)

    def fetch_documents() -> tuple[int, Roster, Recipe | None]:
        assert waiter
        status = waiter.retry_request(waiter.client.get_status)
        if isinstance(error := find_final_error(status), LabRemovedError):
            raise error
        roster = read_roster(waiter.retry_request(waiter.client.get_network), status.participant)
        return status.finalized_round + 1, roster, waiter.fetch_recipe(status) if needs_recipe else None

    return control.call_on_leader(fetch_documents)


def get_shard(client: Client | None = None) -> Shard:
    """Return this lab's present shard. After init_process_group, call it on every rank; only rank 0 calls the node."""
    return fetch_round(ControlGroup(find_default_group()), client)[1].compute_shard()
