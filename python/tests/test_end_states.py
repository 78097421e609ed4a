"""In every end state, a Lab leaves the newest certified weights or says why not, and has a result for each round."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import torch
from localnet import Node
from regression import INITIAL, Job
from support import (
    TIMEOUT_SECONDS,
    StartNetwork,
    flatten_weights,
    get_weights,
    run_labs,
    start_thread,
    wait_for_download,
)
from test_lifecycle import wait_until

import jinhollow
from jinhollow.messages import UploadState

STEP_COUNT = 10


def start_round(nodes: list[Node], seed: int) -> Future[Any]:
    """Let each node publish one update."""

    def train_lab(client: jinhollow.Client, index: int) -> None:
        job = Job(10 * seed + index)
        with job.open_lab(client, close_timeout=0):
            job.run_steps(STEP_COUNT)

    return start_thread(run_labs, nodes, train_lab)


def approve_change(binary: Path, nodes: list[Node], *arguments: str) -> None:
    for node in nodes:
        wait_until(lambda node=node: node.create_client().get_status().current)
        subprocess.run([binary, *arguments], env=node.get_environment(), check=True, stdout=subprocess.DEVNULL)


def wait_until_agreed(nodes: list[Node]) -> None:
    for client in map(Node.create_client, nodes):
        wait_until(lambda client=client: client.get_json("/v1/status")["proposals"]["agreed_count"])


def has_exited(process_id: int) -> bool:
    with suppress(ProcessLookupError):
        os.kill(process_id, 0)
        return False
    return True


@contextmanager
def restart_node(node: Node) -> Iterator[None]:
    wait_until(lambda: has_exited(node.pid))  # It holds its ports and the lock of its data directory until then.
    with subprocess.Popen(node.command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def holds_model(job: Job, client: jinhollow.Client, round_number: int) -> bool:
    return torch.equal(flatten_weights(job.model), flatten_weights(get_weights(client, round_number)))


def train_first_round(nodes: list[Node], **options: Any) -> tuple[Job, jinhollow.Lab]:
    """Return the job of the last node, once it holds model 1."""
    job, others = Job(), start_round(nodes[:-1], 1)
    lab = job.open_lab(nodes[-1].create_client(), steps_per_round=STEP_COUNT, **options)
    start_thread(job.run_steps, STEP_COUNT).result(TIMEOUT_SECONDS)
    others.result(TIMEOUT_SECONDS)
    assert lab.round == 2
    return job, lab


@pytest.mark.parametrize("closes_in_round", [True, False])
@pytest.mark.parametrize(
    ("flag", "error_class"),
    [
        ("--set=state=ended", jinhollow.RunEndedError),
        ("--weight=4=0", jinhollow.LabRemovedError),
        ("--remove=4", jinhollow.LabRemovedError),
    ],
)
def test_last_round_is_loaded_and_recorded(
    start_network: StartNetwork, binary: Path, flag: str, error_class: type[Exception], closes_in_round: bool
) -> None:
    nodes = start_network(INITIAL, lab_count=5)
    job, lab = train_first_round(nodes)
    approve_change(binary, nodes[:4], "roster", "propose", flag)
    wait_until_agreed(nodes)
    others = start_round(nodes[:4], 2)
    if closes_in_round:
        job.run_steps(STEP_COUNT // 2)
    else:
        with pytest.raises(error_class):
            start_thread(job.run_steps, 2 * STEP_COUNT).result(TIMEOUT_SECONDS)
        assert lab.has_certified_weights
    start_thread(lab.close).result(TIMEOUT_SECONDS)
    others.result(TIMEOUT_SECONDS)
    assert lab.has_certified_weights and holds_model(job, nodes[0].create_client(), 2)
    assert [(result.round, result.accepted) for result in lab.results] == [(1, True), (2, True)]


@pytest.mark.parametrize("rolls_back", [False, True])
def test_close_in_pause_leaves_newest_model(start_network: StartNetwork, binary: Path, rolls_back: bool) -> None:
    nodes = start_network(INITIAL)
    client, (job, lab) = nodes[-1].create_client(), train_first_round(nodes)
    approve_change(binary, nodes[:3], "roster", "propose", "--set=state=paused", "--set=round_period=1s")
    wait_until_agreed(nodes)
    start_round(nodes[:-1], 2)
    start_thread(job.run_steps, STEP_COUNT).result(TIMEOUT_SECONDS)
    assert client.get_status(4, TIMEOUT_SECONDS).phase != "open" and holds_model(job, client, 2)
    if rolls_back:
        approve_change(binary, nodes[:3], "model", "rollback", "0")
        wait_until(lambda: client.get_status().model_hash != client.get_round(2)["model_hash"])
    lab.close()
    assert lab.has_certified_weights and holds_model(job, client, 0 if rolls_back else 2)
    assert [(result.round, result.accepted) for result in lab.results] == [(1, True), (2, True)]


@pytest.mark.parametrize("step_count", [0, STEP_COUNT // 2])
def test_close_without_node_keeps_its_timeout_and_warns(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture, monkeypatch: pytest.MonkeyPatch, step_count: int
) -> None:
    nodes = start_network(INITIAL, round_seconds=3600)
    job, lab = train_first_round(nodes, close_timeout=2.5)
    monkeypatch.setattr("jinhollow.schedule._UPLOAD_STALL_SECONDS", 1)
    os.kill(nodes[-1].pid, signal.SIGKILL)
    wait_until(lambda: "is unavailable" in caplog.text)
    caplog.clear()
    job.run_steps(step_count)
    start_thread(lab.close).result(60)
    assert lab.has_certified_weights and holds_model(job, nodes[0].create_client(), 1)
    assert ("the node has not taken it" if step_count else "without the node's confirmation") in caplog.text
    assert [result.round for result in lab.results] == [1]


def test_results_cover_outage_of_node(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL, round_seconds=0.5), Job()
    observer, lab = nodes[0].create_client(), job.open_lab(nodes[3].create_client())
    first_round = lab.round
    os.kill(nodes[3].pid, signal.SIGKILL)
    last_round = observer.get_status().round + 12  # The status lists only 10 rounds.
    observer.get_model(last_round, wait=TIMEOUT_SECONDS)
    with restart_node(nodes[3]):
        wait_until(lambda: lab.results and lab.results[-1].round >= last_round)
        lab.abort()
    actual = [(result.round, result.reason, result.model_moved) for result in lab.results]
    assert actual == [(number, "missing", False) for number in range(first_round, lab.results[-1].round + 1)]


def test_lab_that_is_removed_while_offline_raises(start_network: StartNetwork, binary: Path) -> None:
    nodes, job = start_network(INITIAL, lab_count=5, round_seconds=1), Job()
    observer, lab = nodes[0].create_client(), job.open_lab(nodes[4].create_client(), steps_per_round=STEP_COUNT)
    os.kill(nodes[4].pid, signal.SIGKILL)
    approve_change(binary, nodes[:4], "roster", "propose", "--remove=4")
    wait_until(lambda: observer.get_network()["members"][4].get("removed"))
    observer.get_model(observer.get_status().round + 2, wait=TIMEOUT_SECONDS)

    def train_forever() -> None:
        while True:
            job.run_steps(1)
            time.sleep(0.01)

    with restart_node(nodes[4]), pytest.raises(jinhollow.LabRemovedError):
        start_thread(train_forever).result(TIMEOUT_SECONDS)
    lab.close()
    assert lab.has_certified_weights and holds_model(job, observer, 0)


class StaleClient(jinhollow.Client):
    """Has the answers of a node that was off since round 1, when its weight was 0, for its first status requests."""

    stale_count = 3

    def get_status(self, round_number: int = 0, wait: float = 0) -> jinhollow.Status:
        status = super().get_status(round_number, wait)
        self.stale_count -= 1
        return replace(status, current=False, round=1, finalized_round=0) if self.stale_count >= 0 else status

    def get_network(self) -> Any:
        network = super().get_network()
        network["members"][0] |= {"weight": 0} if self.stale_count >= 0 else {}
        return network


def test_start_waits_until_node_is_current(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL), Job()
    train_first_round(nodes)[1].abort()
    assert jinhollow.get_shard(StaleClient(nodes[3].api_url, nodes[3].api_token)) == (3, 4)
    with job.open_lab(StaleClient(nodes[3].api_url, nodes[3].api_token)) as lab:
        assert (lab.round, lab.shard) == (2, (3, 4))
    assert holds_model(job, nodes[0].create_client(), 1)


def test_overlapped_steps_on_undone_model_are_dropped(
    start_network: StartNetwork, binary: Path, caplog: pytest.LogCaptureFixture
) -> None:
    nodes, job = start_network(INITIAL), Job()
    client = nodes[-1].create_client()
    start_round(nodes, 1).result(TIMEOUT_SECONDS)
    assert client.get_status(2, TIMEOUT_SECONDS).round == 2
    lab = job.open_lab(client, steps_per_round=STEP_COUNT, overlap=True)
    approve_change(binary, nodes[:3], "model", "rollback", "0")
    wait_until_agreed(nodes)
    job.run_steps(STEP_COUNT + 2)
    start_round(nodes[:3], 2).result(TIMEOUT_SECONDS)
    wait_for_download(lab, 3)
    job.run_steps(1)
    assert lab.round == 3 and holds_model(job, client, 0) and f"dropping {STEP_COUNT + 3} steps" in caplog.text
    job.run_steps(STEP_COUNT + 2)
    start_round(nodes[:3], 3).result(TIMEOUT_SECONDS)
    wait_for_download(lab, 4)
    job.run_steps(1)
    lab.abort()
    assert lab.round == 4 and not holds_model(job, client, 3), "the steps after the rollback overlap again"


def test_rollback_to_base_model_drops_work_of_its_round(start_network: StartNetwork, binary: Path) -> None:
    nodes = start_network(INITIAL)
    job, lab = train_first_round(nodes)
    approve_change(binary, nodes[:3], "model", "rollback", "1")
    wait_until_agreed(nodes)
    start_round(nodes[:3], 2)
    job.run_steps(STEP_COUNT)
    lab.abort()
    assert lab.round == 3 and holds_model(job, nodes[3].create_client(), 1) and not lab._exchange._backups


class UnknownRollbackClient(jinhollow.Client):
    """Gets the first status after a rollback as from a node whose archive is slow."""

    has_hidden_rollback = False

    def get_json(self, path: str, wait: float = 0) -> Any:
        document = super().get_json(path, wait)
        if path.startswith("/v1/status?round=3") and "last_rollback" in document and not self.has_hidden_rollback:
            self.has_hidden_rollback = document["finalized_round"] == 2
            return document | {"last_rollback": None, "last_rollback_unknown": True}
        return document


def test_work_is_not_kept_while_last_rollback_is_unknown(start_network: StartNetwork, binary: Path) -> None:
    nodes, job = start_network(INITIAL), Job()
    client = UnknownRollbackClient(nodes[-1].api_url, nodes[-1].api_token)
    start_round(nodes, 1).result(TIMEOUT_SECONDS)
    assert client.get_status(2, TIMEOUT_SECONDS).round == 2
    lab = job.open_lab(client, steps_per_round=STEP_COUNT)
    approve_change(binary, nodes[:3], "model", "rollback", "1")
    wait_until_agreed(nodes)
    steps = start_thread(job.run_steps, STEP_COUNT)
    wait_until(lambda: client.get_status().published)
    start_round(nodes[:3], 2).result(TIMEOUT_SECONDS)
    steps.result(TIMEOUT_SECONDS)
    lab.abort()
    assert client.has_hidden_rollback and lab.round == 3 and holds_model(job, client, 1)


@pytest.mark.parametrize("is_late", [False, True])
def test_close_reports_steps_that_it_could_not_publish(start_network: StartNetwork, is_late: bool) -> None:
    job, lab = train_first_round(nodes := start_network(INITIAL), close_timeout=0)
    job.run_steps(3)
    refusal = mock.patch.object(jinhollow.Client, "publish_update", side_effect=jinhollow.ApiError(409, "late", ""))
    with refusal if is_late else nullcontext():
        assert lab.close() == (not is_late)
    assert lab.has_certified_weights and holds_model(job, nodes[-1].create_client(), 1)
    assert lab.dropped_step_count == 3 * is_late


@pytest.mark.parametrize("order", ["conflict in close", "conflict in step", "round is finalized"])
def test_update_of_overlapping_job_is_not_taken_for_own(start_network: StartNetwork, order: str) -> None:
    nodes, job = start_network(INITIAL), Job()
    client, observer = nodes[0].create_client(), nodes[0].create_client()
    lab = job.open_lab(client, steps_per_round=None if order == "conflict in close" else 7, overlap=True)
    start_round(nodes[:1], 3).result(TIMEOUT_SECONDS)
    job.run_steps(6)
    if order == "round is finalized":  # The step takes its snapshot during the download of model 1.
        open_fragment, may_download = client.open_fragment, threading.Event()
        client.open_fragment = lambda *arguments: may_download.wait(TIMEOUT_SECONDS) and open_fragment(*arguments)
        start_round(nodes[1:], 1).result(TIMEOUT_SECONDS)
        wait_until(lambda: lab._leader.synchronizer.view.is_superseded)
        job.run_steps(1)
        may_download.set()
    else:
        job.run_steps(1)
    closing = start_thread(lab.close)
    if order != "round is finalized":
        wait_until(lambda: (upload := lab._leader.synchronizer.view.upload) and upload.state != UploadState.SENDING)
        start_round(nodes[1:], 1).result(TIMEOUT_SECONDS)
    for node in nodes:
        node.create_client().get_status(2, TIMEOUT_SECONDS)
    wait_until(lambda: closing.done() or observer.get_status().published)
    start_round(nodes[1:], 2).result(TIMEOUT_SECONDS)
    assert closing.result(TIMEOUT_SECONDS) and lab.dropped_step_count == 0
    assert observer.get_status().finalized_round == 2
    entries = [observer.get_contributions(number)[0] for number in (1, 2)]
    assert [(entry["participant"], entry["steps"]) for entry in entries] == [(0, STEP_COUNT), (0, 7)]
