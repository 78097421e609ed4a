"""A deferred update on real nodes. test_schedule.py has the rules that decide it."""

import math
import threading
import time
from dataclasses import replace

import pytest
import torch
from localnet import Node
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork, flatten_weights, run_labs, wait_for_download
from test_end_states import start_round
from test_lifecycle import RecordingClient

import jinhollow
from jinhollow.client import Body

ROUND_SECONDS = 10


class ExpiredAdviceClient(RecordingClient):
    """Reports a `seconds_to_publish` of 0 in round 1."""

    def get_status(self, round_number: int = 0, wait: float = 0) -> jinhollow.Status:
        status = super().get_status(round_number, wait)
        return replace(status, seconds_to_publish=0) if status.round == 1 else status


@pytest.mark.parametrize("overlap", [False, True])
def test_late_starters_publish_all_steps_in_next_round(start_network: StartNetwork, overlap: bool) -> None:
    nodes = start_network(INITIAL, round_seconds=ROUND_SECONDS)

    def train_lab(_: jinhollow.Client, index: int) -> None:
        job, client = Job(index), ExpiredAdviceClient(nodes[index])
        with job.open_lab(client, steps_per_round=10, overlap=overlap) as lab:
            job.run_steps(10)
        assert list(client.updates) == [2]
        assert lab.results[-1].accepted and lab.results[-1].model_moved
        expected = Job(index)
        expected.run_steps(10)
        assert torch.equal(client.updates[2], flatten_weights(INITIAL) - flatten_weights(expected.model))

    run_labs(nodes, train_lab)


class LateFirstUploadClient(ExpiredAdviceClient):
    """Has the update of round 1 refused once `other_nodes` have finished that round."""

    def __init__(self, node: Node, other_nodes: list[Node]) -> None:
        super().__init__(node)
        self._other_nodes = other_nodes

    def publish_update(self, round_number: int, update: Body) -> str:
        if round_number > 1:
            return super().publish_update(round_number, update)
        start_round(self._other_nodes, 1)
        raise jinhollow.ApiError(409, "late", "the deadline of round 1 has passed")


@pytest.mark.parametrize("is_submitted", [False, True])
def test_deferred_steps_are_published_on_moved_model(start_network: StartNetwork, is_submitted: bool) -> None:
    nodes, job = start_network(INITIAL, round_seconds=ROUND_SECONDS), Job()
    with job.open_lab(client := LateFirstUploadClient(nodes[3], nodes[:3]), close_timeout=0) as lab:
        job.run_steps(10)
        expected = flatten_weights(INITIAL) - flatten_weights(job.model)
        if is_submitted:
            lab._publish_update()
        else:
            start_round(nodes[:3], 1)
        wait_for_download(lab, 2)
    assert list(client.updates) == [2] and lab.results[0].model_moved
    torch.testing.assert_close(client.updates[2], expected)


class SlowingLinkClient(jinhollow.Client):
    """Delays each upload after round 1 by 70% of the period."""

    def publish_update(self, round_number: int, update: Body) -> str:
        time.sleep(0.7 * ROUND_SECONDS if round_number > 1 else 0)
        return super().publish_update(round_number, update)


def test_late_upload_costs_only_its_round(start_network: StartNetwork) -> None:
    node, job = start_network(INITIAL, round_seconds=ROUND_SECONDS)[0], Job()
    lab = job.open_lab(client := SlowingLinkClient(node.api_url, node.api_token), overlap=False)
    while lab.published_round < 2:
        job.run_steps(1)
    next_round = lab.published_round + 1
    while lab.round <= next_round:
        job.run_steps(1)
    lab.abort()
    assert client.get_origin(next_round, 0)["outcome"] == "accept"


def test_upload_that_outlasts_its_round_is_cancelled(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("jinhollow.synchronizer._MIN_CANCELLED_UPLOAD_FRACTION", 0)
    nodes, job, released, iterators = start_network(INITIAL), Job(), threading.Event(), []

    class StalledResponseClient(jinhollow.Client):
        def publish_update(self, round_number: int, update: Body) -> str:
            result = super().publish_update(round_number, update)
            iterators.append(iter(update))
            next(iterators[0])
            released.wait(TIMEOUT_SECONDS)
            return result

    start_round(nodes[:3], 1)
    with job.open_lab(StalledResponseClient(nodes[3].api_url, nodes[3].api_token), close_timeout=30) as lab:
        job.run_steps(10)
    released.set()
    assert lab.results == [jinhollow.RoundResult(1, accepted=True, reason=None)] and lab.has_certified_weights
    with pytest.raises(ConnectionAbortedError):
        next(iterators[0])


def test_complete_update_is_accepted_beside_jobs_of_one_step(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, index: int) -> jinhollow.Lab:
        job = Job(index, torch.optim.SGD)
        with job.open_lab(client, close_timeout=math.inf) as lab:
            job.run_steps(1 if index else 300)
        return lab

    assert run_labs(start_network(INITIAL), train_lab)[0].results[0].accepted


def test_carried_work_counts_as_much_as_the_update_of_another_lab(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL, round_seconds=4), Job()
    clients = [RecordingClient(node) for node in nodes]
    lab = job.open_lab(clients[0], steps_per_round=10)
    while sum(result.accepted for result in lab.results) < 4:
        job.run_steps(1)

    def train_lab(_: jinhollow.Client, index: int) -> None:
        own_job = Job(index) if index else job
        own_lab = own_job.open_lab(clients[index], steps_per_round=10) if index else lab
        while not any(result.model_moved for result in own_lab.results):
            own_job.run_steps(1)
        own_lab.abort()

    run_labs(nodes, train_lab)
    moved_round = next(result.round for result in lab.results if result.model_moved)
    carried_norm, *other_norms = (
        entry["clip_factor"] * float(clients[entry["participant"]].updates[moved_round].norm())
        for entry in clients[0].get_contributions(moved_round)
    )
    assert lab.results[-1].accepted and 0.8 * min(other_norms) < carried_norm < 2 * max(other_norms)
