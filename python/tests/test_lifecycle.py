"""No finished work is dropped needlessly, and reported losses are those of certified models."""

import math
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from localnet import Node
from regression import INITIAL, Job, evaluate_model, evaluate_round
from support import TIMEOUT_SECONDS, StartNetwork, flatten_weights, run_labs, start_thread
from torch import nn

import jinhollow
from jinhollow.client import Body
from jinhollow.shard import read_roster


class RecordingClient(jinhollow.Client):
    def __init__(self, node: Node) -> None:
        super().__init__(node.api_url, node.api_token)
        self.updates: dict[int, torch.Tensor] = {}

    def publish_update(self, round_number: int, update: Body) -> str:
        self.updates[round_number] = flatten_weights(safetensors.torch.load(bytes(update)))
        return super().publish_update(round_number, update)


def wait_until(is_done: Callable[[], Any]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def propose_change(binary: Path, nodes: list[Node], *flags: str) -> None:
    for node in nodes[:3]:
        wait_until(lambda node=node: node.create_client().get_status().current)
        command = [binary, "roster", "propose", *flags]
        subprocess.run(command, env=node.get_environment(), check=True, stdout=subprocess.DEVNULL)


def test_result_of_evaluate_that_is_no_number_is_named(start_network: StartNetwork) -> None:
    with pytest.raises(TypeError, match=r"evaluate returned \{'text': 'a sample'\}, expected a number"):
        Job().open_lab(start_network(INITIAL)[0].create_client(), evaluate=lambda *_: {"text": "a sample"})


def test_close_publishes_steps_of_short_job(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> nn.Module:
        job = Job(seed)
        with job.open_lab(client) as lab:
            job.run_steps(20)
        assert lab.has_certified_weights and lab.close() is True
        return job.model

    nodes = start_network(INITIAL)
    models, client = run_labs(nodes, train_lab), nodes[0].create_client()
    assert all(torch.equal(flatten_weights(model), flatten_weights(client.get_weights(1))) for model in models)
    assert evaluate_round(client, 1) < 0.8 * evaluate_round(client, 0)


def test_single_lab_keeps_own_weights_and_restarts_without_blocking(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    client = start_network(INITIAL)[0].create_client()
    for job in (Job(), Job()):
        with job.open_lab(client, close_timeout=0.1) as lab:
            job.run_steps(50)
            trained = flatten_weights(job.model)
        assert torch.equal(flatten_weights(job.model), trained) and lab.close() is False
        assert (lab.round, lab.has_certified_weights, client.get_status().published) == (1, False, True)
    assert caplog.text.count("keeps this lab's own weights") == 2
    assert "50 steps that are not published" in caplog.text


@pytest.mark.parametrize("overlap", [False, True])
def test_training_continues_after_round_that_did_not_move_model(start_network: StartNetwork, overlap: bool) -> None:
    client, job, alone = RecordingClient(start_network(INITIAL, round_seconds=3)[0]), Job(), Job()
    with job.open_lab(client, steps_per_round=10, overlap=overlap, close_timeout=0) as lab:
        job.run_steps(20)
    alone.run_steps(20)
    assert (lab.results[0].accepted, lab.results[0].model_moved) == (True, False)
    # The second update is that of 20 consecutive steps, and not the sum of two that start from the same model.
    assert torch.equal(list(client.updates.values())[1], flatten_weights(INITIAL) - flatten_weights(alone.model))


def test_pause_blocks_training(start_network: StartNetwork, binary: Path) -> None:
    nodes, job, step_times = start_network(INITIAL, round_seconds=2), Job(), []
    client = nodes[0].create_client()
    propose_change(binary, nodes, "--set=state=paused")
    wait_until(lambda: client.get_status().phase == "paused")

    def train_lab() -> list[jinhollow.RoundResult]:
        with job.open_lab(client) as lab:
            for _ in range(30):
                job.run_steps(1)
                step_times.append(time.monotonic())
        return lab.results

    results = start_thread(train_lab)
    client.get_model(client.get_status().round + 1, wait=TIMEOUT_SECONDS)
    assert step_times == []
    propose_change(binary, nodes, "--set=state=running")
    assert results.result(TIMEOUT_SECONDS)[-1].accepted
    entries = client.get_json("/v1/ledger")["rounds"]
    (pause,) = read_roster(client.get_network(), 0).pauses
    assert list(pause) == [entry["round"] for entry in entries if entry["paused"]]


@pytest.mark.parametrize("overlap", [False, True])
def test_evaluate_gets_each_certified_model(start_network: StartNetwork, overlap: bool) -> None:
    def evaluate(model: nn.Module, _: int) -> float:
        assert not model.training
        return evaluate_model(model)

    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job, trained = Job(seed), []
        job.optimizer.register_step_post_hook(lambda *_: trained.append(flatten_weights(job.model)))
        with job.open_lab(client, steps_per_round=10, overlap=overlap, evaluate=evaluate) as lab:
            while lab.round == 1:
                job.run_steps(1)
            expected = flatten_weights(client.get_weights(1)) + trained[-1] - trained[9]
            torch.testing.assert_close(flatten_weights(job.model), expected)
            job.run_steps(30 - len(trained))
        assert job.model.training

    nodes = start_network(INITIAL)
    run_labs(nodes, train_lab)
    client = nodes[0].create_client()
    reported = [entry["validation_loss"] for entry in client.get_json("/v1/losses")]
    assert reported == pytest.approx([evaluate_round(client, round_number) for round_number in range(4)])


@pytest.mark.parametrize(("step_count", "rate_factor"), [(40, 1), (8, 5)])
def test_clipped_lab_is_told_the_cause(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture, step_count: int, rate_factor: int
) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = Job(seed)
        job.optimizer.param_groups[0]["lr"] *= 1 if seed else rate_factor
        with job.open_lab(client):
            job.run_steps(8 if seed else step_count)

    run_labs(start_network(INITIAL), train_lab)
    (warning,) = (message for message in caplog.messages if "clipped this lab's update" in message)
    assert ("roster weights" in warning, "learning rate" in warning) == (rate_factor == 1, rate_factor > 1)


def test_trainer_waits_when_its_key_is_replaced(
    start_network: StartNetwork, binary: Path, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    caplog.set_level("INFO", "jinhollow")
    nodes, job = start_network(INITIAL, lab_count=5, round_seconds=2), Job()
    subprocess.run([binary, "keygen", "--name=new"], cwd=tmp_path, check=True)
    client = nodes[4].create_client()
    lab = job.open_lab(client)
    propose_change(binary, nodes, f"--replace-key=4={tmp_path / 'lab.toml'}")
    propose_change(binary, nodes[3:], f"--replace-key=4={tmp_path / 'lab.toml'}")
    wait_until(lambda: client.get_status().phase in ("removed", "replaced"))
    wait_until(lambda: "restart the node with the new key_file" in caplog.text)
    job.run_steps(2)
    lab.abort()


def test_lab_of_weight_zero_has_no_shard(start_network: StartNetwork) -> None:
    client = start_network(INITIAL, lab_count=5, extra_scenario='[[host]]\nnodes = "4"\nweight = 0')[4].create_client()
    for start_lab in (jinhollow.get_shard, Job().open_lab):
        with pytest.raises(jinhollow.LabRemovedError, match="weight 0"):
            start_lab(client)


def test_error_in_evaluate_keeps_local_progress(start_network: StartNetwork) -> None:
    def evaluate(_: nn.Module, round_number: int) -> None:
        if round_number >= first_round:
            raise MemoryError("injected")

    client, job, alone = start_network(INITIAL, round_seconds=2)[0].create_client(), Job(), Job()
    first_round = math.inf
    lab = job.open_lab(client, steps_per_round=10, evaluate=evaluate)
    first_round, step_count = lab.round, 0
    with pytest.raises(MemoryError):
        while step_count := step_count + 1:
            job.run_steps(1)
    lab.abort()
    alone.run_steps(step_count)
    assert torch.equal(flatten_weights(job.model), flatten_weights(alone.model))
