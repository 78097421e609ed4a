"""Carried work that the aggregate clips goes into the next updates."""

import os
from unittest import mock

import pytest
import torch
from regression import INITIAL, Job
from support import LAB_COUNT, TIMEOUT_SECONDS, StartNetwork, flatten_weights, run_labs
from test_lifecycle import RecordingClient

import jinhollow
from jinhollow.synchronizer import Remainder


@pytest.mark.parametrize("overlap", [False, True])
def test_clipped_carried_work_is_published_again(start_network: StartNetwork, overlap: bool) -> None:
    nodes, job = start_network(INITIAL, round_seconds=4), Job()
    client = RecordingClient(nodes[0])
    lab = job.open_lab(client, steps_per_round=10, overlap=overlap)
    while sum(result.accepted for result in lab.results) < 4:
        job.run_steps(1)

    def train_lab(lab_client: jinhollow.Client, index: int) -> None:
        own_job = Job(index) if index else job
        own_lab = own_job.open_lab(lab_client, steps_per_round=10, overlap=overlap) if index else lab
        while own_lab.round <= last_round:
            own_job.run_steps(1)
            if index == 0 and not factors and lab.results[-1].model_moved:
                contributions = client.get_contributions(lab.results[-1].round)
                factors.update({entry["participant"]: entry["clip_factor"] for entry in contributions})
        own_lab.abort()

    factors: dict[int, float] = {}
    last_round = lab.round + 10
    carried_work = flatten_weights(INITIAL) - flatten_weights(job.model)
    with mock.patch("jinhollow.synchronizer.Remainder", wraps=Remainder) as create_remainder:
        run_labs(nodes, train_lab)
    moved_round = next(result.round for result in lab.results if result.model_moved)
    assert factors[0] < 0.75
    repeated_share = torch.dot(client.updates[moved_round + 1], carried_work) / carried_work.square().sum()
    carried_round_count = sum(number <= moved_round for number in client.updates)
    remainder_factor = create_remainder.call_args_list[0].args[0]
    assert remainder_factor <= 1 / carried_round_count, "the remainder exceeds the mean work of one round"
    assert repeated_share > remainder_factor > min(1 - factors[0], 1 / carried_round_count) / 2
    assert all(result.reason != "rejected" for result in lab.results)
    assert lab._leader._carried_share == 0


class ClippedClient(RecordingClient):
    """Reports CLIP_FACTOR for every update, as for a lab with many more steps than the others."""

    CLIP_FACTOR = 0.1

    def get_contributions(self, round_number: int) -> list[dict[str, float]]:
        return [entry | {"clip_factor": self.CLIP_FACTOR} for entry in super().get_contributions(round_number)]


@pytest.mark.parametrize(("carrier_count", "expected_factors"), [(1, [0.4, 0.3, 0.2, 0.1]), (2, [])])
def test_remainder_of_regularly_clipped_lab_is_bounded(
    start_network: StartNetwork, carrier_count: int, expected_factors: list[float]
) -> None:
    nodes = start_network(INITIAL, round_seconds=20)

    def train_lab(client: jinhollow.Client, index: int) -> None:
        if index >= carrier_count:
            client.get_model(1, wait=TIMEOUT_SECONDS)
        job = Job(index)
        with job.open_lab(ClippedClient(nodes[index]), steps_per_round=10) as lab:
            while lab.round <= 8:
                job.run_steps(1)

    with mock.patch("jinhollow.synchronizer.Remainder", wraps=Remainder) as create_remainder:
        run_labs(nodes, train_lab)
    assert [call.args[0] for call in create_remainder.call_args_list] == pytest.approx(expected_factors)


def test_first_lab_of_staggered_start_keeps_remainder(start_network: StartNetwork) -> None:
    nodes = start_network(INITIAL, round_seconds=10)

    def train_lab(client: jinhollow.Client, index: int) -> None:
        client.get_model(min(index, 2), wait=TIMEOUT_SECONDS)
        job = Job(index)
        with job.open_lab(ClippedClient(nodes[index]), steps_per_round=10) as lab:
            while lab.round <= 4:
                job.run_steps(1)

    with mock.patch("jinhollow.synchronizer.Remainder", wraps=Remainder) as create_remainder:
        run_labs(nodes, train_lab)
    assert create_remainder.called


@pytest.mark.skipif(not os.getenv("JINHOLLOW_KNOWN_BUGS"), reason="depends on real rounds; set JINHOLLOW_KNOWN_BUGS=1")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: the bound is the mean work per round")
def test_remainder_is_bounded_by_last_round_after_learning_rate_decay(start_network: StartNetwork) -> None:
    jobs = [Job(index) for index in range(LAB_COUNT)]
    nodes = start_network(INITIAL, round_seconds=10)
    client = ClippedClient(nodes[0])
    lab = jobs[0].open_lab(client, steps_per_round=10)
    while not any(result.accepted for result in lab.results):
        jobs[0].run_steps(1)
    jobs[0].optimizer.param_groups[0]["lr"] /= 100
    last_round = lab.round + 2

    def train_lab(lab_client: jinhollow.Client, index: int) -> None:
        with jobs[index].open_lab(lab_client, steps_per_round=10) if index else lab as own_lab:
            while own_lab.round <= last_round:
                jobs[index].run_steps(1)

    run_labs(nodes, train_lab)
    moved_round = next(result.round for result in lab.results if result.model_moved)
    earlier_update, carried_update, next_update = (client.updates[moved_round + offset] for offset in (-1, 0, 1))
    assert next_update.norm() < 3 * carried_update.dist(earlier_update), "the remainder exceeds the last round's work"
