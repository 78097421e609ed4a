"""Each round publishes and loads one fragment, and the lab keeps its own weights in the others."""

import copy
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from localnet import Node
from ranks import start_ranks
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork, flatten_weights, run_labs, wait_for_download
from test_end_states import approve_change, holds_model, start_round, wait_until_agreed
from test_invariant import OffloadedAdam
from test_probe import check_probe
from torch import distributed, nn
from torch.distributed import fsdp

import jinhollow
from jinhollow.client import Body
from jinhollow.tensors import Tensors, is_sharded

FRAGMENT_COUNT, STEP_COUNT = 3, 10
pytestmark = pytest.mark.parametrize("fragment_count", [FRAGMENT_COUNT])


def select_rows(client: jinhollow.Client, round_number: int, weights: Tensors) -> Tensors:
    """Return views of the rows that a round carries."""
    entries = client.get_network()["fragments"][round_number % FRAGMENT_COUNT]
    return {
        one["name"]: torch.atleast_1d(weights[one["name"]])[one["first_row"] :][: one["row_count"]] for one in entries
    }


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
            check_probe(probe.view(2, -1), expected_probe.view(2, -1))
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
        for name, rows in select_rows(client, 3, expected).items():  # The steps that have missed round 3 are carried.
            rows.copy_(
                select_rows(client, 3, history[-1])[name] - select_rows(client, 3, client.get_weights(1))[name] + rows
            )
        for name, rows in select_rows(client, own_fragment, expected).items():
            rows.copy_(select_rows(client, own_fragment, history[-1])[name])
    torch.testing.assert_close(job.model.state_dict(), expected, rtol=0, atol=0)


@pytest.mark.parametrize("is_declared", [False, True])
def test_master_weights_of_other_fragments_keep_their_precision(start_network: StartNetwork, is_declared: bool) -> None:
    nodes, job = start_network(INITIAL), Job(optimizer_class=OffloadedAdam)
    options = {"evaluate": lambda *_: None, "master_weights": job.optimizer.masters.get if is_declared else None}
    lab = job.open_lab(client := nodes[3].create_client(), steps_per_round=STEP_COUNT, **options)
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


class MixedModel(nn.Module):
    """Has tied, frozen and averaged tensors that are split by rows, and scalars."""

    def __init__(self, *, has_scalar: bool) -> None:
        super().__init__()
        self.embedding, self.frozen = nn.Embedding(11, 31), nn.Linear(31, 31).requires_grad_(False)
        self.norm, self.output = nn.BatchNorm1d(31), nn.Linear(31, 11)
        self.output.weight, self.scale = self.embedding.weight, nn.Parameter(torch.ones([] if has_scalar else [1]))
        self.register_buffer("mean_loss", torch.zeros(()))

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        logits = self.scale * self.output(self.norm(self.frozen(self.embedding(tokens))))
        loss = nn.functional.cross_entropy(logits, (tokens + 1) % 11)
        self.mean_loss.lerp_(loss.detach(), 0.1)
        return loss


def compare_with_naive_trainer(node: Node, layout: str, seed: int, has_scalar: bool) -> None:
    """Check the weights after each step against Streaming DiLoCo on whole tensors. Rank 0's buffers count."""
    client, dtype = node.create_client(), torch.bfloat16 if seed % 2 else torch.float32
    model = module = MixedModel(has_scalar=has_scalar).to(dtype)
    if layout != "single":
        distributed.init_process_group("gloo")
        mesh = distributed.init_device_mesh("cpu", (2,))
        model = (
            fsdp.fully_shard(module, mesh=mesh) if layout == "fsdp2" else nn.parallel.DistributedDataParallel(module)
        )
    rank, optimizer = distributed.get_rank() if layout != "single" else 0, torch.optim.Adam(model.parameters(), 0.01)
    names, averaged = list(client.get_weights(0)), dict(module.named_buffers())
    compared_names, history, evaluated = [name for name in names if not rank or name not in averaged], [], {}

    def read_weights() -> Tensors:
        state = module.state_dict()
        return {name: state[name].full_tensor() if is_sharded(state[name]) else state[name].clone() for name in names}

    def assert_weights(actual: Tensors, expected: Tensors, selected_names: list[str]) -> None:
        pair = ({name: weights[name].to(dtype) for name in selected_names} for weights in (actual, expected))
        torch.testing.assert_close(*pair, rtol=0, atol=0)

    def evaluate(_: nn.Module, round_number: int) -> None:
        evaluated[round_number] = read_weights()
        model(torch.arange(11))

    optimizer.register_step_post_hook(lambda *_: history.append(read_weights()))
    options = {"steps_per_round": STEP_COUNT, "overlap": seed < 2, "evaluate": evaluate}
    with jinhollow.Lab(model, optimizer, client=client, **options) as lab:
        while (number := lab.round) <= 2 * FRAGMENT_COUNT:
            optimizer.zero_grad()
            model(torch.randint(11, [16])).backward()
            optimizer.step()
            expected = copy.deepcopy(history[-1])
            if lab.round > number:
                certified = client.get_weights(number)
                assert_weights(evaluated[number], certified, names)
                bases, snapshots = (
                    select_rows(client, number, one) for one in (certified, history[number * STEP_COUNT - 1])
                )
                for name, rows in select_rows(client, number, expected).items():
                    base = bases[name] if name in averaged else bases[name].to(dtype)
                    rebased = rows.to(base.dtype) - snapshots[name] + base
                    if name in averaged and len(history) > number * STEP_COUNT:
                        rebased = rebased.clamp(rows.minimum(base), rows.maximum(base))
                    rows.copy_(rebased)
            assert_weights(read_weights(), expected, compared_names)
    assert lab.has_certified_weights and module.output.weight is module.embedding.weight
    assert_weights(read_weights(), final := client.get_weights(2 * FRAGMENT_COUNT), names)
    assert rank or [result.accepted and result.model_moved for result in lab.results] == [True] * 2 * FRAGMENT_COUNT
    for name, initial in client.get_weights(0).items():
        assert bool((final[name] == initial).all() if "frozen" in name else (final[name] != initial).any()), name


@pytest.mark.parametrize(("layout", "seed"), [("ddp", 1), ("fsdp2", 0), ("fsdp2", 1)])
def test_every_kind_of_tensor_follows_naive_trainer(
    start_network: StartNetwork, tmp_path: Path, layout: str, seed: int
) -> None:
    has_scalar = layout != "fsdp2"  # fully_shard refuses a scalar parameter.
    nodes = start_network(MixedModel(has_scalar=has_scalar))
    with start_ranks(
        nodes[0], tmp_path, 2, compare_with_naive_trainer, nodes[0], layout, seed, has_scalar
    ) as wait_for_ranks:
        run_labs(
            nodes[1:], lambda _, index: compare_with_naive_trainer(nodes[index + 1], "single", index + 1, has_scalar)
        )
        wait_for_ranks()


def test_stop_costs_a_fragment_only_the_steps_since_its_last_round(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        with (job := Job(seed)).open_lab(client, steps_per_round=4):
            job.run_steps(4 * 4 + 3)

    run_labs(nodes := start_network(INITIAL), train_lab)
    step_counts = [nodes[0].create_client().get_contributions(number)[0]["steps"] for number in range(1, 6)]
    # Of its 19 steps, the three fragments have published 19, 16 and 12.
    assert step_counts == [4, 8, 12, 12, 11] and "dropping up to 7 steps" in caplog.text
