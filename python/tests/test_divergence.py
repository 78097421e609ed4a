"""Nothing of a diverged round stays in the lab: neither in buffers, nor in the optimizer, nor in its GradScaler."""

import copy
import itertools
import time
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from regression import INITIAL, Job, compute_loss
from support import TIMEOUT_SECONDS, StartNetwork, flatten_weights, run_labs
from torch import nn

import jinhollow
from jinhollow.client import Body
from jinhollow.optimizers import reset_optimizer_state
from jinhollow.tensors import is_finite


@pytest.mark.parametrize("fused", [False, True])
def test_overflow_at_every_scale_restores_weights_and_scale(start_network: StartNetwork, fused: bool) -> None:
    job, scaler = Job(fused=fused), torch.amp.GradScaler("cpu", init_scale=1024)
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    for step in range(50):
        job.optimizer.param_groups[0]["lr"] = 1000 if step == 5 else 0.003
        job.optimizer.zero_grad()
        with torch.autocast("cpu", torch.float16):
            loss = compute_loss(job.model)
        scaler.scale(loss).backward()
        scaler.step(job.optimizer)
        scaler.update()
    lab.abort()
    assert loss < 1 and scaler.get_scale() >= 256
    assert 0 < (flatten_weights(job.model) - flatten_weights(INITIAL)).abs().max() < 1


def test_clipped_spike_leaves_no_second_moments(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> list[int]:
        job, state_counts = Job(seed), []
        with job.open_lab(client, steps_per_round=10) as lab:
            for round_number in (1, 2):
                job.optimizer.param_groups[0]["lr"] = 3 if (seed, round_number) == (0, 2) else 0.003
                job.run_steps(10)
                state_counts.append(sum(bool(state["exp_avg_sq"].any()) for state in job.optimizer.state.values()))
        assert seed > 0 or lab.results[1].clip_factor < 1 / 32
        return state_counts

    assert run_labs(start_network(INITIAL, lab_count=5), train_lab) == [[6, 0]] + [[6, 6]] * 4


def test_nonfinite_local_buffer_is_restored(start_network: StartNetwork, tmp_path: Path) -> None:
    model, path = copy.deepcopy(INITIAL), tmp_path / "state.safetensors"
    nn.utils.parametrizations.spectral_norm(model[2])
    safetensors.torch.save_file(model.state_dict(), path)
    optimizer = torch.optim.Adam(model.parameters())
    lab = jinhollow.Lab(model, optimizer, local=["*._u", "*._v"], client=start_network(path)[0].create_client())
    model[2].parametrizations.weight.original.data.fill_(torch.nan)
    compute_loss(model).backward()
    optimizer.step()
    lab.abort()
    assert lab.has_certified_weights and compute_loss(model).isfinite()


@pytest.mark.parametrize("fault", ["nan", "overwrite", "nan_in_two_rounds"])
def test_fault_keeps_work_of_earlier_unmoved_rounds(start_network: StartNetwork, fault: str) -> None:
    job = Job()
    lab = job.open_lab(start_network(INITIAL, round_seconds=3)[0].create_client(), steps_per_round=5)

    def finish_round() -> None:
        round_number = lab.round
        while lab.round == round_number:
            job.run_steps(1)

    while lab.results[-1:] != [jinhollow.RoundResult(lab.round - 1, accepted=True, reason=None)]:
        finish_round()
    carried = flatten_weights(job.model)
    if fault == "overwrite":
        job.model.load_state_dict(Job().model.state_dict())
        with pytest.raises(jinhollow.ModelMismatchError):
            job.run_steps(1)
        job.run_steps(1)
    for _ in range({"nan": 1, "nan_in_two_rounds": 2}.get(fault, 0)):
        with job.model[0].weight.register_hook(lambda gradient: gradient * torch.nan):
            finish_round()
    lab.abort()
    assert not torch.equal(carried, flatten_weights(INITIAL))
    assert torch.equal(flatten_weights(job.model), carried) and not lab.has_certified_weights


class RefusingClient(jinhollow.Client):
    """Has each update refused once `is_refusing` is set."""

    is_refusing = False

    def publish_update(self, round_number: int, update: Body) -> str:
        if self.is_refusing:
            raise jinhollow.ApiError(400, "invalid_update", "a value is above 100")
        return super().publish_update(round_number, update)


def test_carried_work_that_is_refused_again_and_again_is_dropped(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    node, job = start_network(INITIAL, round_seconds=3)[0], Job()
    client = RefusingClient(node.api_url, node.api_token)
    lab = job.open_lab(client, steps_per_round=5)
    while not any(result.accepted for result in lab.results):
        job.run_steps(1)
    client.is_refusing, last_round = True, lab.round + 20
    while not lab.has_certified_weights and lab.round < last_round:
        job.run_steps(1)
    lab.abort()
    assert lab.has_certified_weights and "dropping the work of the earlier rounds" in caplog.text


def test_carried_weights_that_diverge_in_every_round_are_dropped(start_network: StartNetwork) -> None:
    job = Job()
    lab = job.open_lab(start_network(INITIAL, round_seconds=3)[0].create_client(), steps_per_round=5)
    while not any(result.accepted for result in lab.results):
        job.run_steps(1)
    last_round = lab.round + 10
    with job.model[0].weight.register_hook(lambda gradient: gradient * torch.nan):
        while not lab.has_certified_weights and lab.round < last_round:
            job.run_steps(1)
    lab.abort()
    assert torch.equal(flatten_weights(job.model), flatten_weights(INITIAL))


def test_nonfinite_local_parameter_is_restored(start_network: StartNetwork) -> None:
    job, head = Job(), nn.Linear(32, 32).requires_grad_(False)
    job.model.append(head)
    lab = job.open_lab(start_network(INITIAL)[0].create_client(), local=["5"])
    local_optimizer = torch.optim.Adam(head.requires_grad_().parameters())
    job.model[4].weight.data.fill_(torch.nan)
    for _ in range(2):
        job.model.zero_grad()
        compute_loss(job.model).backward()
        local_optimizer.step()
        job.optimizer.step()
    lab.abort()
    assert compute_loss(job.model).isfinite()


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("is_local_step_first", [False, True])
def test_nan_batch_with_local_parameter_costs_one_round(
    start_network: StartNetwork, is_local_step_first: bool, overlap: bool
) -> None:
    job, head = Job(), nn.Linear(32, 32)
    job.model.append(head)
    optimizers, initial_weight = [job.optimizer, torch.optim.Adam(head.parameters())], head.weight.detach().clone()
    lab = job.open_lab(
        start_network(INITIAL, round_seconds=4)[0].create_client(), local=["5"], steps_per_round=6, overlap=overlap
    )

    def run_step(loss_factor: float) -> None:
        job.model.zero_grad()
        (loss_factor * compute_loss(job.model)).backward()
        for optimizer in reversed(optimizers) if is_local_step_first else optimizers:
            optimizer.step()

    for loss_factor in (1, torch.nan):
        round_number = lab.round
        run_step(loss_factor)
        while lab.round == round_number:
            run_step(1)
    assert not torch.equal(head.weight, initial_weight)
    run_step(1)
    lab.abort()
    assert compute_loss(job.model).isfinite()


@pytest.mark.parametrize("value", [torch.nan, 1000])
@pytest.mark.parametrize("has_carried_work", [False, True])
def test_close_before_end_of_round_leaves_no_diverged_weights(
    start_network: StartNetwork, has_carried_work: bool, value: float
) -> None:
    job, expected = Job(), flatten_weights(INITIAL)
    client = start_network(INITIAL, round_seconds=6)[0].create_client()
    with job.open_lab(client, steps_per_round=5, close_timeout=0) as lab:
        while has_carried_work and not any(result.accepted for result in lab.results):
            job.run_steps(1)
            expected = flatten_weights(job.model)
        lab.run_step(lambda: job.model[0].bias.data.fill_(value))
    assert torch.equal(flatten_weights(job.model), expected)


@pytest.mark.parametrize(("value", "refusal_count"), [(torch.inf, 0), (1e9, 1)])
def test_diverged_local_parameter_costs_one_round(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture, value: float, refusal_count: int
) -> None:
    job, head = Job(optimizer_class=torch.optim.SGD), nn.Linear(32, 32)
    job.model.append(head)
    client = start_network(INITIAL, round_seconds=10)[0].create_client()
    lab = job.open_lab(client, local=["5"], steps_per_round=1, overlap=False)
    while "invalid_update" not in caplog.text and "not finite" not in caplog.text and lab.round <= 5:
        head.bias.data.fill_(value)
        job.run_steps(1)
    refused_round = lab.published_round
    while lab.published_round == refused_round:
        job.run_steps(1)
    lab.abort()
    assert caplog.text.count("invalid_update") == refusal_count, caplog.text


@pytest.mark.parametrize(
    ("gradient", "follows_refusal", "is_backed_up"),
    [(1e9, True, False), (1e9, True, True), (1e9, False, False), (0.5, True, False)],
)
def test_local_parameter_is_restored_only_after_growth_and_refusal(
    start_network: StartNetwork, gradient: float, follows_refusal: bool, is_backed_up: bool
) -> None:
    job, head = Job(), nn.LayerNorm(32)
    job.model.append(head)
    optimizer = torch.optim.SGD(head.parameters(), lr=1, momentum=0.5)
    lab = job.open_lab(start_network(INITIAL)[0].create_client(), local=["5"])
    head.bias.grad = torch.full_like(head.bias, gradient)
    optimizer.step()
    lab.abort()
    if is_backed_up:  # With overlap, a load follows the first steps of an update.
        lab._exchange._local_tensors.recover_values(1, False)

    lab._exchange._local_tensors.recover_values(1, follows_refusal)
    optimizer.step()
    expected = 0 if follows_refusal and gradient > 1 else -2.5 * gradient
    torch.testing.assert_close(head.bias.data, torch.full_like(head.bias, expected))


def test_close_before_end_of_round_restores_grown_local_parameter(start_network: StartNetwork) -> None:
    job, head = Job(optimizer_class=torch.optim.SGD), nn.Linear(32, 32)
    job.model.append(head)
    with job.open_lab(start_network(INITIAL)[0].create_client(), local=["5"], close_timeout=0):
        head.bias.data.fill_(1e9)
        job.run_steps(1)
    assert head.bias.abs().max() < 1


def test_nonfinite_sparse_momentum_is_reset() -> None:
    model = nn.Embedding(10, 4, sparse=True)
    optimizer = torch.optim.SGD(model.parameters(), momentum=0.9)
    for factor, expected_count in ((1, 0), (torch.nan, 1)):
        (factor * model(torch.arange(3))).sum().backward()
        optimizer.step()
        assert reset_optimizer_state([optimizer], lambda tensors: all(map(is_finite, tensors))) == expected_count


@pytest.mark.parametrize("value", [3.0, 1e9, torch.nan])
def test_refusal_keeps_local_parameter_of_previous_round(start_network: StartNetwork, value: float) -> None:
    job, head = Job(), nn.LayerNorm(32)
    job.model.append(head)
    lab = job.open_lab(start_network(INITIAL)[0].create_client(), local=["5"])
    lab.abort()
    for bias, follows_refusal in [(3.0, False), (value, True)]:
        head.bias.data.fill_(bias)

        lab._exchange._local_tensors.recover_values(1, follows_refusal)
    assert (head.bias == 3).all()


class NestedStateAdam:
    """A wrapper without hooks, around an optimizer whose state the client cannot read."""

    def __init__(self, parameters: Any, **options: Any) -> None:
        self.inner = {"all": AdamWithNestedMoment(parameters, **options)}

    def step(self) -> None:
        self.inner["all"].step()


class AdamWithNestedMoment(torch.optim.Adam):
    def step(self) -> None:
        super().step()
        for parameter, state in self.state.items():
            parameter.data.add_(state.setdefault("nested", [torch.zeros(())])[0].add_(0 * parameter.grad.sum()))


@pytest.mark.parametrize("fault", ["gradient", "weight", "overflowing weight"])
def test_loop_that_skips_nonfinite_losses_loses_at_most_one_round(start_network: StartNetwork, fault: str) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> list[bool]:
        job = Job(seed, NestedStateAdam if seed == 0 else torch.optim.Adam)
        lab = job.open_lab(client, steps_per_round=10)
        for iteration in itertools.takewhile(lambda _: lab.round <= 3, itertools.count()):
            job.model.zero_grad()
            if (loss := compute_loss(job.model)).isfinite():
                loss.backward()
                if (seed, iteration, fault) == (0, 14, "gradient"):
                    job.model[2].weight.grad[0, 0] = torch.inf
                job.optimizer.step()
            if (seed, iteration, fault) == (0, 14, "weight"):
                job.model[2].weight.data[0, 0] = torch.nan
            if (seed, iteration, fault) == (0, 14, "overflowing weight"):
                with lab.edit_weights():
                    job.model[4].weight.fill_(1e30)
        lab.abort()
        return [result.accepted for result in lab.results]

    results = run_labs(start_network(INITIAL, round_seconds=10), train_lab)[0]
    assert results == [True, fault != "overflowing weight", True]


@pytest.mark.parametrize("is_graph", [False, True])
def test_only_step_without_hooks_that_changes_weights_keeps_addresses(
    start_network: StartNetwork, is_graph: bool
) -> None:
    job = Job(0, AdamWithNestedMoment)
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    lab.run_step(lambda: job.run_steps(1))
    lab.run_step(lambda: job.model[0].bias.data.add_(is_graph))
    with job.model[0].bias.register_hook(lambda gradient: gradient * torch.nan):
        job.run_steps(1)
    lab.abort()
    assert bool(job.optimizer.state[job.model[0].bias]) == is_graph


def test_job_whose_first_loss_is_not_finite_loads_next_model(start_network: StartNetwork) -> None:
    job = Job()
    lab = job.open_lab(start_network(INITIAL, round_seconds=2)[0].create_client())
    first_round, deadline = lab.round, time.monotonic() + TIMEOUT_SECONDS / 3
    while lab.round == first_round and time.monotonic() < deadline:
        compute_loss(job.model)
    lab.abort()
    assert lab.round > first_round


@pytest.mark.parametrize(("is_buffer", "length"), [(True, 4), (False, 4), (False, 1 << 19)])
def test_untrained_local_tensor_returns_to_last_load(start_network: StartNetwork, is_buffer: bool, length: int) -> None:
    job = Job()
    job.model.mean = nn.Buffer(torch.zeros(length)) if is_buffer else nn.Parameter(torch.zeros(length), False)
    lab = job.open_lab(start_network(INITIAL)[0].create_client(), local=["mean"])
    for value in (3, torch.nan):
        job.model.mean.fill_(value)
        lab.run_step(lambda: job.model[0].bias.data.fill_(torch.nan))
    lab.abort()
    assert (job.model.mean == 3).all()


def test_nonfinite_statistics_cost_no_step(start_network: StartNetwork) -> None:
    def create_job(seed: int) -> Job:
        (job := Job(seed)).model.append(nn.BatchNorm1d(32, affine=False))
        return job

    def train_lab(client: jinhollow.Client, seed: int) -> None:
        with (job := create_job(seed)).open_lab(client, steps_per_round=5) as lab:
            job.model[5].running_mean.fill_(torch.nan if seed == 0 else 0)
            job.run_steps(5)
        assert lab.results[0].accepted and lab.dropped_step_count == 0

    run_labs(start_network(create_job(0).model), train_lab)


def test_tokens_of_dropped_steps_are_not_reported(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        with (job := Job(seed)).open_lab(client, steps_per_round=5) as lab:
            for factor in [1, 1, torch.nan, 1, 1, 1, 1, 1]:
                lab.record_tokens(10)
                with job.model[0].bias.register_hook(lambda gradient, factor=factor: factor * gradient):
                    job.run_steps(1)
        assert lab.dropped_step_count == 3

    run_labs(nodes := start_network(INITIAL), train_lab)
    assert [entry["tokens"] for entry in nodes[0].create_client().get_json("/v1/ledger")["entries"]] == [50] * 4
