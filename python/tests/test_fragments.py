"""Each round publishes and loads one fragment, and the lab keeps its own weights in the others."""

import copy
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork, flatten_weights, run_labs, wait_for_download
from test_end_states import approve_change, holds_model, start_round, wait_until_agreed
from test_invariant import OffloadedAdam
from torch import nn

import jinhollow
from jinhollow.client import Body
from jinhollow.tensors import Tensors

FRAGMENT_COUNT, STEP_COUNT = 3, 10
pytestmark = pytest.mark.parametrize("fragment_count", [FRAGMENT_COUNT])


def select_rows(client: jinhollow.Client, round_number: int, weights: Tensors) -> Tensors:
    """Return views of the rows that a round carries."""
    entries = client.get_network()["fragments"][round_number % FRAGMENT_COUNT]
    return {one["name"]: weights[one["name"]][one["first_row"] :][: one["row_count"]] for one in entries}


def record_weights(job: Job) -> list[Tensors]:
    """Return a list that gets the weights after each step, before the Lab acts."""
    history: list[Tensors] = []
    job.optimizer.register_step_post_hook(lambda *_: history.append(copy.deepcopy(job.model.state_dict())))
    return history


def end_round(nodes: list[Any], round_number: int) -> None:
    """Let each of `nodes` publish in a round."""
    for node in nodes:
        node.create_client().get_status(round_number, TIMEOUT_SECONDS)
    start_round(nodes, round_number).result(TIMEOUT_SECONDS)


@pytest.mark.parametrize("overlap", [False, True])
def test_updates_loads_and_probes_are_exact(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch, overlap: bool
) -> None:
    monkeypatch.setattr("jinhollow.probe._TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    nodes, round_count = start_network(INITIAL), 2 * FRAGMENT_COUNT

    class RecordingClient(jinhollow.Client):
        def publish_update(self, round_number: int, update: Body) -> str:
            self.updates[round_number] = bytes(update)
            return super().publish_update(round_number, update)

        def compute_scores(self, round_number: int, probe: bytes) -> str:
            scores = super().compute_scores(round_number, probe)
            self.probes[round_number] = torch.frombuffer(bytearray(probe), dtype=torch.float32), scores
            return scores

    def train_lab(_: jinhollow.Client, index: int) -> None:
        job, client, evaluated, gradients = (
            Job(index),
            RecordingClient(nodes[index].api_url, nodes[index].api_token),
            {},
            {},
        )
        client.updates, client.probes, history = {}, {}, record_weights(job)

        def record_gradient(*_: object) -> None:
            gradients.setdefault(
                lab.round, {name: tensor.grad.clone() for name, tensor in job.model.named_parameters()}
            )

        def evaluate(model: nn.Module, round_number: int) -> None:
            evaluated[round_number] = flatten_weights(model)

        job.optimizer.register_step_pre_hook(record_gradient)
        with job.open_lab(client, steps_per_round=STEP_COUNT, overlap=overlap, evaluate=evaluate) as lab:
            for number in range(1, round_count + 1):
                while lab.round == number:
                    job.run_steps(1)
                base, snapshot = (
                    select_rows(client, number, one)
                    for one in (client.get_weights(number - 1), history[number * STEP_COUNT - 1])
                )
                update = {name: base[name] - snapshot[name] for name in base}
                torch.testing.assert_close(safetensors.torch.load(client.updates[number]), update, rtol=0, atol=0)
                certified, expected = client.get_weights(number), copy.deepcopy(history[-1])
                for name, rows in select_rows(client, number, expected).items():
                    rows.sub_(snapshot[name]).add_(select_rows(client, number, certified)[name])
                torch.testing.assert_close(job.model.state_dict(), expected, rtol=0, atol=0)
                assert torch.equal(evaluated[number], flatten_weights(certified)) and not lab.has_certified_weights
        assert lab.has_certified_weights and holds_model(job, client, round_count)
        assert [result.accepted and result.model_moved for result in lab.results] == [True] * round_count
        for number in range(1, round_count):
            pair = [
                select_rows(client, number, gradients[max(other, 1)])
                for other in (number + 1 - FRAGMENT_COUNT, number + 1)
            ]
            sample = [(name, slice(*bounds)) for name, ranges in client.get_sample(number).items() for bounds in ranges]
            expected_probe = torch.cat([gradient[name].flatten()[part] for gradient in pair for name, part in sample])
            probe, scores = client.probes[number]
            assert torch.equal(probe, expected_probe.bfloat16().float())
            assert number > FRAGMENT_COUNT or (scores and scores.encode() in client.updates[number + FRAGMENT_COUNT])

    run_labs(nodes, train_lab)


def miss_next_round(nodes: list[Any], _: Path, job: Job, lab: jinhollow.Lab) -> None:
    end_round(nodes[:3], 2)
    end_round(nodes, 3)
    wait_for_download(lab, 4)


def roll_back(nodes: list[Any], binary: Path, job: Job, lab: jinhollow.Lab) -> None:
    approve_change(binary, nodes[:3], "model", "rollback", "0")
    wait_until_agreed(nodes)
    end_round(nodes[:3], 2)
    wait_for_download(lab, 3)


def diverge(nodes: list[Any], _: Path, job: Job, lab: jinhollow.Lab) -> None:
    job.model[0].weight.register_hook(lambda gradient: gradient * torch.nan)
    end_round(nodes[:3], 2)


@pytest.mark.parametrize(("cause_fault", "own_fragment"), [(miss_next_round, 1), (roll_back, None), (diverge, None)])
def test_fault_loads_each_fragment_that_it_affects(
    start_network: StartNetwork, binary: Path, cause_fault: Callable[..., None], own_fragment: int | None
) -> None:
    nodes, history = start_network(INITIAL), record_weights(job := Job())
    end_round(nodes, 1)
    (client := nodes[3].create_client()).get_status(2, TIMEOUT_SECONDS)
    lab = job.open_lab(client, steps_per_round=STEP_COUNT, overlap=True)
    assert lab.round == 2 and holds_model(job, client, 1), "a lab that joins loads all fragments"
    job.run_steps(STEP_COUNT)
    cause_fault(nodes, binary, job, lab)
    job.run_steps(1)
    lab.abort()
    expected = client.get_weights(0 if cause_fault is roll_back else lab.round - 1)
    if own_fragment:
        for name, rows in select_rows(client, 2, expected).items():
            rows.copy_(select_rows(client, 2, history[-1])[name] - select_rows(client, 2, history[-2])[name] + rows)
        for name, rows in select_rows(client, own_fragment, expected).items():
            rows.copy_(select_rows(client, own_fragment, history[-1])[name])
    torch.testing.assert_close(job.model.state_dict(), expected, rtol=0, atol=0)


def test_master_weights_of_other_fragments_keep_their_precision(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL), Job(optimizer_class=OffloadedAdam)
    lab = job.open_lab(client := nodes[3].create_client(), steps_per_round=STEP_COUNT, evaluate=lambda *_: None)
    start_round(nodes[:3], 1)
    job.run_steps(STEP_COUNT)
    lab.abort()
    masters = {name: job.optimizer.masters[tensor] for name, tensor in job.model.named_parameters()}
    assert lab.round == 2 and torch.equal(flatten_weights(masters), flatten_weights(job.model))
    is_rounded = [
        all(rows.equal(rows.float().double()) for rows in select_rows(client, number, masters).values())
        for number in range(3)
    ]
    assert is_rounded == [False, True, False]
