"""Neither a late start nor a stalled upload makes a Lab publish an update with almost no training."""

import math
import time
from dataclasses import replace

import pytest
import torch
from localnet import Node
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork, flatten_weights, run_labs
from test_end_states import start_round
from test_lifecycle import RecordingClient, wait_until

import jinhollow
from jinhollow.client import Body

ROUND_SECONDS = 10


class ExpiredAdviceClient(RecordingClient):
    """Reports a `seconds_to_publish` of 0 up to round `last_round`."""

    def __init__(self, node: Node, last_round: int = 1) -> None:
        super().__init__(node)
        self._last_round = last_round

    def get_status(self, round_number: int = 0, wait: float = 0) -> jinhollow.Status:
        status = super().get_status(round_number, wait)
        return replace(status, seconds_to_publish=0) if status.round <= self._last_round else status


def wait_for_publish_time(lab: jinhollow.Lab) -> None:
    wait_until(lambda: lab._leader._round.publish_time <= time.monotonic())


@pytest.mark.parametrize("overlap", [False, True])
def test_late_starters_publish_all_steps_in_next_round(start_network: StartNetwork, overlap: bool) -> None:
    nodes = start_network(INITIAL, round_seconds=ROUND_SECONDS)

    def train_lab(_: jinhollow.Client, index: int) -> None:
        job, client = Job(index), ExpiredAdviceClient(nodes[index])
        with job.open_lab(client, steps_per_round=10, overlap=overlap) as lab:
            wait_for_publish_time(lab)
            job.run_steps(10)
        assert list(client.updates) == [2]
        assert lab.results[-1].accepted and lab.results[-1].model_moved
        expected = Job(index)
        expected.run_steps(10)
        assert torch.equal(client.updates[2], flatten_weights(INITIAL) - flatten_weights(expected.model))

    run_labs(nodes, train_lab)


def test_close_publishes_deferred_steps_on_moved_model(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL, round_seconds=ROUND_SECONDS), Job()
    with job.open_lab(client := ExpiredAdviceClient(nodes[3])) as lab:
        start_round(nodes[:3], 1)
        wait_for_publish_time(lab)
        job.run_steps(10)
        expected = flatten_weights(INITIAL) - flatten_weights(job.model)
    assert list(client.updates) == [2] and lab.results[0].model_moved
    torch.testing.assert_close(client.updates[2], expected)


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("step_seconds", [0.01, 2])
def test_lab_publishes_although_advice_is_always_expired(
    start_network: StartNetwork, step_seconds: float, overlap: bool
) -> None:
    job, client = Job(), ExpiredAdviceClient(start_network(INITIAL, round_seconds=3)[0], last_round=1000)
    lab = job.open_lab(client, overlap=overlap)
    last_round = lab.round + 3
    while not lab.published_round and lab.round <= last_round:
        time.sleep(step_seconds)
        job.run_steps(1)
    lab.abort()
    assert lab.published_round


SHORT_TRAINING = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue: training in the upload margin ends after period / 8"
)


@pytest.mark.parametrize("period_seconds", [8, pytest.param(3, marks=SHORT_TRAINING)])
def test_first_update_uses_upload_margin_for_training(start_network: StartNetwork, period_seconds: int) -> None:
    job, client = Job(), start_network(INITIAL)[0].create_client()
    lab = job.open_lab(client)
    lab._leader.synchronizer._upload_seconds = client.get_status().seconds_to_publish / 2
    lab._leader._round.period_seconds = period_seconds
    wait_for_publish_time(lab)
    start_time = time.monotonic()
    while not lab.published_round:
        job.run_steps(1)
    training_seconds = time.monotonic() - start_time
    lab.abort()
    assert lab.published_round == 1 and training_seconds >= 1


def test_first_step_in_upload_margin_is_deferred(start_network: StartNetwork) -> None:
    job, client = Job(), start_network(INITIAL)[0].create_client()
    lab = job.open_lab(client)
    lab._leader.synchronizer._upload_seconds = client.get_status().seconds_to_publish / 2
    wait_for_publish_time(lab)
    job.run_steps(1)
    lab.abort()
    assert lab._leader._round.is_deferred and lab.published_round == 0


@pytest.mark.parametrize("overlap", [False, True])
def test_slow_first_step_does_not_defer_update(start_network: StartNetwork, overlap: bool) -> None:
    job, client = Job(), start_network(INITIAL, round_seconds=2 * ROUND_SECONDS)[0].create_client()
    lab = job.open_lab(client, steps_per_round=10, overlap=overlap)
    first_round = lab.round
    wait_until(lambda: lab._leader._round.publish_time < math.inf)
    lab._leader._step_time -= 4 * ROUND_SECONDS  # Adds to the measured duration of the first step.
    job.run_steps(10)
    lab.abort()
    assert lab.published_round == first_round


def test_close_publishes_deferred_steps_at_timeout(start_network: StartNetwork) -> None:
    job, client = Job(), ExpiredAdviceClient(start_network(INITIAL)[0])
    with job.open_lab(client, close_timeout=0) as lab:
        wait_for_publish_time(lab)
        job.run_steps(10)
    assert list(client.updates) == [1]


def test_close_publishes_deferred_steps_after_load(start_network: StartNetwork) -> None:
    job, client = Job(), ExpiredAdviceClient(start_network(INITIAL, round_seconds=ROUND_SECONDS)[0])
    with job.open_lab(client, steps_per_round=10, close_timeout=0) as lab:
        wait_for_publish_time(lab)
        while lab.round <= 1:
            job.run_steps(1)
    assert list(client.updates) == [2]


def test_first_step_after_late_overwrite_is_not_published(start_network: StartNetwork) -> None:
    job, client = Job(), ExpiredAdviceClient(start_network(INITIAL)[0], last_round=0)
    lab = job.open_lab(client)
    job.run_steps(5)
    lab._leader._min_publish_time = 0  # The minimum training time has elapsed.
    client._last_round = 1
    wait_for_publish_time(lab)
    job.model.load_state_dict(INITIAL.state_dict())
    job.run_steps(3)
    lab.abort()
    assert lab.published_round == 0


def test_single_step_is_published_unless_update_is_zero(start_network: StartNetwork) -> None:
    job, published_rounds = Job(), []
    client = ExpiredAdviceClient(start_network(INITIAL, round_seconds=ROUND_SECONDS)[0])
    with job.open_lab(client, steps_per_round=1) as lab:
        wait_for_publish_time(lab)
        for learning_rate in (0, 0.003):
            job.optimizer.param_groups[0]["lr"] = learning_rate
            job.run_steps(1)
            published_rounds.append(lab.published_round)
    assert published_rounds == [0, 1] and client.updates[1].any()


class LongUploadClient(jinhollow.Client):
    """Adds UPLOAD_SECONDS, half of the period, to the measured duration of the uploads in `slow_rounds`."""

    UPLOAD_SECONDS = 60
    slow_rounds: tuple[int, ...] = ()

    def publish_update(self, round_number: int, update: Body) -> str:
        result = super().publish_update(round_number, update)
        if round_number in self.slow_rounds:
            self.held_seconds[round_number] = -self.UPLOAD_SECONDS
        return result


@pytest.mark.parametrize("slow_rounds", [(1,), (2,), (1, 2)])
def test_only_repeated_long_upload_sets_estimate(start_network: StartNetwork, slow_rounds: tuple[int, ...]) -> None:
    nodes = start_network(INITIAL)

    def train_lab(_: jinhollow.Client, index: int) -> float:
        job, client = Job(index), LongUploadClient(nodes[index].api_url, nodes[index].api_token)
        client.slow_rounds = slow_rounds
        with job.open_lab(client, steps_per_round=10) as lab:
            while lab.round <= slow_rounds[-1]:
                job.run_steps(1)
        return lab._leader.synchronizer._upload_seconds

    for estimate in run_labs(nodes, train_lab):
        assert estimate >= LongUploadClient.UPLOAD_SECONDS if len(slow_rounds) > 1 else estimate <= 30


@pytest.mark.parametrize("overlap", [False, True])
def test_publish_time_allows_twice_the_last_upload(start_network: StartNetwork, overlap: bool) -> None:
    node, job = start_network(INITIAL)[0], Job()
    client = LongUploadClient(node.api_url, node.api_token)
    client.slow_rounds = (1,)
    with job.open_lab(client, overlap=overlap, close_timeout=0) as lab:
        job.run_steps(5)
    status = replace(client.get_status(), seconds_to_publish=2 * client.UPLOAD_SECONDS)
    lab._leader.synchronizer._update_publish_time(lab._leader._round, status)
    assert lab._leader._round.publish_time <= time.monotonic()


@SHORT_TRAINING
def test_slow_link_leaves_time_for_training(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL), Job()
    others, client = start_round(nodes[:3], 1), LongUploadClient(nodes[3].api_url, nodes[3].api_token)
    client.slow_rounds = (1,)
    lab = job.open_lab(client, steps_per_round=5, overlap=False)
    job.run_steps(6)
    lab.abort()
    others.result(TIMEOUT_SECONDS)
    open_round = lab._leader._round
    status = replace(client.get_status(), seconds_to_publish=open_round.period_seconds)
    lab._leader.synchronizer._update_publish_time(open_round, status)
    snapshot_time = max(open_round.publish_time, min(lab._leader._min_publish_time, open_round.last_publish_time))
    assert open_round.period_seconds / 4 < snapshot_time - time.monotonic() < open_round.period_seconds / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: carried work is clipped like any update")
def test_most_carried_work_enters_the_model(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL, round_seconds=4), Job()
    client = nodes[0].create_client()
    lab = job.open_lab(client, steps_per_round=10)
    while sum(result.accepted for result in lab.results) < 4:
        job.run_steps(1)

    def train_lab(lab_client: jinhollow.Client, index: int) -> None:
        own_job = Job(index) if index else job
        own_lab = own_job.open_lab(lab_client, steps_per_round=10) if index else lab
        while not any(result.model_moved for result in own_lab.results):
            own_job.run_steps(1)
        own_lab.abort()

    run_labs(nodes, train_lab)
    moved_round = next(result.round for result in lab.results if result.model_moved)
    factors = {entry["participant"]: entry["clip_factor"] for entry in client.get_contributions(moved_round)}
    assert factors.get(0, 0) > 0.75


def test_close_publishes_deferred_steps_if_next_round_is_open(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL, round_seconds=ROUND_SECONDS), Job()
    with job.open_lab(client := ExpiredAdviceClient(nodes[3]), close_timeout=0) as lab:
        start_round(nodes[:3], 1)
        wait_for_publish_time(lab)
        job.run_steps(10)
        assert lab._leader.synchronizer.wait_for_round(1, 6 * ROUND_SECONDS)
    assert list(client.updates) == [2]


def test_deferred_steps_that_are_due_are_published_at_load(start_network: StartNetwork) -> None:
    job, client = Job(), ExpiredAdviceClient(start_network(INITIAL, round_seconds=ROUND_SECONDS)[0], last_round=2)
    lab = job.open_lab(client, overlap=False)
    wait_for_publish_time(lab)
    while lab.round <= 1:
        job.run_steps(1)
    lab.abort()
    assert lab.published_round == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: small closing updates set the norm limit")
def test_complete_update_is_accepted_beside_jobs_of_one_step(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, index: int) -> jinhollow.Lab:
        job = Job(index, torch.optim.SGD)
        with job.open_lab(client, close_timeout=math.inf) as lab:
            job.run_steps(1 if index else 300)
        return lab

    assert run_labs(start_network(INITIAL), train_lab)[0].results[0].accepted
