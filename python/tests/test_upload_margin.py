"""A short update trains into the upload margin, and deferred steps survive a late upload."""

import email
import json
import math
import threading
import time
import urllib.error
import urllib.request
from dataclasses import replace
from unittest import mock

import pytest
import torch
from localnet import Node
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork, flatten_weights, run_labs
from test_connection_faults import StallingClient
from test_end_states import start_round
from test_short_updates import ROUND_SECONDS, ExpiredAdviceClient, LongUploadClient, wait_for_publish_time

import jinhollow
from jinhollow.client import Body


class LateFirstUploadClient(ExpiredAdviceClient):
    def publish_update(self, round_number: int, update: Body) -> str:
        if round_number == 1:
            raise jinhollow.ApiError(409, "late", "the deadline of round 1 has passed")
        return super().publish_update(round_number, update)


class LostResponseClient(ExpiredAdviceClient):
    """Loses the response to each upload, once its round is finalized."""

    def publish_update(self, round_number: int, update: Body) -> str:
        super().publish_update(round_number, update)
        self.get_status(round_number + 1, wait=TIMEOUT_SECONDS)
        raise ConnectionResetError


def publish_in_upload_margin(job: Job, client: jinhollow.Client, other_nodes: list[Node]) -> jinhollow.Lab:
    """Return a Lab that has taken its first step after `publish_time`, and has published in round 1."""
    lab = job.open_lab(client, close_timeout=0)
    start_round(other_nodes, 1)
    lab._leader.synchronizer._upload_seconds = ROUND_SECONDS
    wait_for_publish_time(lab)
    while not lab.published_round and lab.round == 1:
        job.run_steps(1)
    lab._leader.synchronizer._upload_seconds = 0.01
    assert lab.published_round == 1 and lab._leader._round.step_count > 1
    return lab


@pytest.mark.parametrize("client_class", [ExpiredAdviceClient, LostResponseClient])
def test_accepted_update_from_upload_margin_is_not_repeated(
    start_network: StartNetwork, client_class: type[ExpiredAdviceClient]
) -> None:
    nodes, job = start_network(INITIAL, round_seconds=2 * ROUND_SECONDS), Job()
    with publish_in_upload_margin(job, client := client_class(nodes[3], last_round=0), nodes[:3]) as lab:
        assert lab._leader.synchronizer.wait_for_round(1, TIMEOUT_SECONDS)
    assert list(client.updates) == [1] and lab.results[0].accepted and lab.has_certified_weights


def test_late_update_from_upload_margin_keeps_its_steps(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("jinhollow.synchronizer._LARGE_BASE_BYTES", 0)  # A download may then overwrite the base.
    nodes, job = start_network(INITIAL, round_seconds=2 * ROUND_SECONDS), Job()
    with publish_in_upload_margin(job, client := LateFirstUploadClient(nodes[3], last_round=0), nodes[:3]) as lab:
        expected = flatten_weights(INITIAL) - flatten_weights(job.model)
        assert lab._leader.synchronizer.wait_for_round(1, TIMEOUT_SECONDS)
    assert lab.results[0].model_moved
    torch.testing.assert_close(client.updates[2], expected)


def test_updates_after_long_uploads_have_all_steps(start_network: StartNetwork) -> None:
    nodes = start_network(INITIAL)

    def train_lab(_: jinhollow.Client, index: int) -> None:
        job, client = Job(index), LongUploadClient(nodes[index].api_url, nodes[index].api_token)
        client.slow_rounds = (1, 2)
        with job.open_lab(client, steps_per_round=10) as lab:
            while lab.round <= 3:
                if lab.round > 1:
                    wait_for_publish_time(lab)
                job.run_steps(1)

    run_labs(nodes, train_lab)
    for round_number in (2, 3):
        assert {entry["steps"] for entry in nodes[0].create_client().get_contributions(round_number)} == {10}


def test_publish_time_allows_for_one_late_upload(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL), Job()
    others, client = start_round(nodes[:3], 1), StallingClient(nodes[3].api_url, nodes[3].api_token)
    with job.open_lab(client, steps_per_round=5, close_timeout=0) as lab:
        job.run_steps(5)
        lab._leader.synchronizer._upload_seconds = 0.01  # The measured value depends on the machine's load.
        job.run_steps(2)
    others.result(TIMEOUT_SECONDS)
    status = replace(client.get_status(), seconds_to_publish=2 * client.UPLOAD_SECONDS)
    lab._leader.synchronizer._update_publish_time(lab._leader._round, status)
    assert lab._leader._round.publish_time <= time.monotonic()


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


@pytest.mark.parametrize(("long_step_count", "expected_round"), [(1, 1), (2, 2)])
def test_overlapped_steps_are_published_at_load_only_if_steps_are_long(
    start_network: StartNetwork, long_step_count: int, expected_round: int
) -> None:
    nodes, job = start_network(INITIAL), Job()
    lab = job.open_lab(nodes[3].create_client(), steps_per_round=10, overlap=True)
    job.run_steps(10)
    period_seconds = lab._leader._round.period_seconds
    lab._leader._step_time -= (long_step_count - 1) * period_seconds  # Adds to the next step's measured duration.
    job.run_steps(1)
    start_round(nodes[:3], 1).result(TIMEOUT_SECONDS)
    assert lab._leader.synchronizer.wait_for_round(1, TIMEOUT_SECONDS)
    lab._leader._step_time -= period_seconds
    job.run_steps(1)
    lab.abort()
    assert lab.published_round == expected_round


def test_close_reports_deferred_steps_that_are_late(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    job = Job()
    with job.open_lab(LateFirstUploadClient(start_network(INITIAL)[0]), close_timeout=0) as lab:
        wait_for_publish_time(lab)
        job.run_steps(10)
    assert "closing with 10 steps that are not published" in caplog.text
    assert "writes its model later" not in caplog.text


def test_close_publishes_late_deferred_steps_in_next_round(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL, round_seconds=ROUND_SECONDS), Job()

    class TimeoutExtendingClient(LateFirstUploadClient):
        """Lets the next model arrive within the timeout that follows the late upload."""

        def publish_update(self, round_number: int, update: Body) -> str:
            lab._leader._schedule = replace(lab._leader._schedule, close_timeout=math.inf if round_number == 1 else 0)
            return super().publish_update(round_number, update)

    with job.open_lab(client := TimeoutExtendingClient(nodes[3]), close_timeout=0) as lab:
        start_round(nodes[:3], 1)
        wait_for_publish_time(lab)
        job.run_steps(10)
        expected = flatten_weights(INITIAL) - flatten_weights(job.model)
    assert list(client.updates) == [2]
    torch.testing.assert_close(client.updates[2], expected)


def test_long_gap_after_each_load_does_not_end_training(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, index: int) -> None:
        job = Job(index)
        with job.open_lab(client, steps_per_round=10) as lab:
            while lab.round <= 3:
                if lab.has_certified_weights:
                    lab._leader._step_time -= lab._leader._round.period_seconds  # Adds to the next step's duration.
                job.run_steps(1)

    run_labs(nodes := start_network(INITIAL), train_lab)
    for round_number in (1, 2, 3):
        assert {entry["steps"] for entry in nodes[0].create_client().get_contributions(round_number)} == {10}


def test_held_late_response_does_not_count_as_upload_time(start_network: StartNetwork) -> None:
    job, client, held_seconds = Job(), start_network(INITIAL)[0].create_client(), 3
    open_request = client._opener.open

    def hold_update(request: urllib.request.Request, timeout: float) -> object:
        if not request.full_url.endswith("/update"):
            return open_request(request, timeout=timeout)
        time.sleep(held_seconds)
        body = json.dumps({"code": "late", "message": "the deadline has passed", "held_seconds": held_seconds})
        headers = email.message_from_string("Content-Type: application/json")
        response = mock.Mock(length=len(body), read=body.encode, __enter__=mock.Mock(), __exit__=mock.Mock())
        response.closed = False
        raise urllib.error.HTTPError(request.full_url, 409, "Conflict", headers, response)

    client._opener.open = hold_update
    with job.open_lab(client, close_timeout=0) as lab:
        lab._leader.synchronizer._upload_seconds = 0.01  # The measured value depends on the machine's load.
        job.run_steps(5)
    assert 0 < lab._leader.synchronizer._last_upload_seconds < held_seconds


@pytest.mark.parametrize(("gap_periods", "is_repeated"), [(0.3, False), (1, True), (5, False)])
def test_gap_after_load_counts_once_similar_gap_has_missed_round(
    start_network: StartNetwork, gap_periods: float, is_repeated: bool
) -> None:
    nodes, job = start_network(INITIAL, round_seconds=2 * ROUND_SECONDS), Job()
    lab = job.open_lab(nodes[3].create_client(), overlap=True)

    def run_step_after_gap(period_count: float) -> None:
        lab._leader._step_time -= period_count * lab._leader._round.period_seconds
        job.run_steps(1)

    run_step_after_gap(1)
    job.run_steps(2)
    start_round(nodes[:3], 1)
    assert lab._leader.synchronizer.wait_for_round(1, TIMEOUT_SECONDS)
    lab._leader._step_time = time.monotonic()
    run_step_after_gap(gap_periods)
    lab._leader._regular_step_seconds = 0.001  # as after a round that ends with fast steps
    run_step_after_gap(1)
    lab.abort()
    assert (lab.published_round == 2) == is_repeated


def test_upload_that_outlasts_its_round_is_cancelled(start_network: StartNetwork) -> None:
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
        lab._leader._round.period_seconds = 1
    released.set()
    assert lab.results == [jinhollow.RoundResult(1, accepted=True, reason=None)] and lab.has_certified_weights
    with pytest.raises(ConnectionAbortedError):
        next(iterators[0])
