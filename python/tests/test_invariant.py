"""What the optimizer trains is the network's tensors, starting from the certified values. Anything else raises."""

import copy
import pickle
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from localnet import run_localnet
from regression import INITIAL, Job, compute_loss, evaluate_round
from support import LAB_COUNT, LONG_ROUND_SECONDS, StartNetwork, flatten_weights, run_labs
from torch import nn
from torch.distributed import checkpoint

import jinhollow


@pytest.fixture(scope="module")
def client(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[jinhollow.Client]:
    """The node of a network that starts from INITIAL. No test may publish to it."""
    directory = tmp_path_factory.mktemp("network")
    with run_localnet(binary, directory, INITIAL, lab_count=LAB_COUNT, round_seconds=30 * LONG_ROUND_SECONDS) as nodes:
        yield nodes[0].create_client()
        assert not nodes[0].create_client().get_status().published


class MasterWeightAdam(torch.optim.Adam):
    """Steps from a copy of each parameter in its state."""

    @torch.no_grad()
    def step(self) -> None:
        for parameter, state in self.state.items():
            parameter.copy_(state.get("master", parameter))
        super().step()
        for parameter, state in self.state.items():
            state["master"] = parameter.clone()


class HiddenMasterAdam(torch.optim.Adam):
    """Steps from copies of the parameters outside its state."""

    def __init__(self, parameters: Any, **options: Any) -> None:
        super().__init__(parameters, **options)
        self.masters = {parameter: parameter.detach().clone() for parameter in self.param_groups[0]["params"]}

    @torch.no_grad()
    def step(self) -> None:
        for parameter, master in self.masters.items():
            parameter.copy_(master)
        super().step()
        for parameter, master in self.masters.items():
            master.copy_(parameter)


class OffloadedAdam:
    """Has no hooks, and steps float64 copies of the parameters with one optimizer each."""

    def __init__(self, parameters: Any, **options: Any) -> None:
        self.masters = {parameter: parameter.detach().double() for parameter in parameters}
        self.optimizers = [torch.optim.Adam([master], **options) for master in self.masters.values()]

    @torch.no_grad()
    def step(self) -> None:
        for (parameter, master), optimizer in zip(self.masters.items(), self.optimizers, strict=True):
            master.grad = parameter.grad.double()
            optimizer.step()
            parameter.copy_(master)


def test_master_weights_follow_each_model_and_edit(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = Job(seed, [MasterWeightAdam, HiddenMasterAdam, OffloadedAdam, OffloadedAdam][seed])
        lab = job.open_lab(client, steps_per_round=30, master_weights=job.optimizer.masters.get if seed % 2 else None)
        for _ in range(3):
            job.run_steps(29 + (lab.round == 1))
            assert lab.has_certified_weights
            with lab.edit_weights():
                job.model[4].bias.add_(0.02)
            edited = flatten_weights(job.model)
            job.run_steps(1)
            assert (flatten_weights(job.model) - edited).abs().max() < 0.01
        lab.abort()

    run_labs(start_network(INITIAL), train_lab)


def test_undeclared_master_weights_are_refused(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = Job(seed, HiddenMasterAdam)
        expected = r"values of tensor '\d\.\w+' with its own copy; pass master_weights"
        with pytest.raises(jinhollow.UnsupportedError, match=expected), job.open_lab(client, steps_per_round=30):
            job.run_steps(31)

    run_labs(start_network(INITIAL), train_lab)


def test_master_weights_of_second_optimizer_are_refused(client: jinhollow.Client) -> None:
    job = Job()
    job.optimizer = torch.optim.Adam(job.model[:4].parameters())
    nn.init.ones_(job.model[4].weight)
    second = HiddenMasterAdam(job.model[4].parameters())
    with pytest.raises(jinhollow.UnsupportedError), jinhollow.Lab(job.model, [job.optimizer, second], client=client):
        job.run_steps(1)
        second.step()


def test_offloaded_copies_in_ambiguous_order_are_refused(client: jinhollow.Client) -> None:
    job = Job()
    for index in (0, 2):
        nn.init.zeros_(job.model[index].bias)
    job.optimizer = OffloadedAdam(reversed(list(job.model.parameters())))
    with pytest.raises(jinhollow.UnsupportedError, match=r"copy of tensor '\d\.bias'"), job.open_lab(client):
        job.run_steps(1)


class AveragingAdam(torch.optim.Adam):
    """Keeps a running average of the weights, as schedule-free optimizers do."""

    def step(self) -> None:
        super().step()
        for parameter, state in self.state.items():
            state["average"] = state.get("average", parameter.detach()) * 0.99


def test_state_that_resembles_weights_must_be_declared(client: jinhollow.Client) -> None:
    job = Job(0, AveragingAdam)
    with pytest.raises(jinhollow.UnsupportedError, match=r"'average' of tensor '0\.weight'"), job.open_lab(client):
        job.run_steps(1)
    lab = job.open_lab(client, master_weights=lambda parameter: job.optimizer.state[parameter].get("average"))
    assert torch.equal(job.optimizer.state[job.model[0].bias]["average"], INITIAL[0].bias)
    job.run_steps(2)
    lab.abort()


class ScheduleFreeAdam(AveragingAdam):
    """Moves the weights towards their average for an evaluation, and back with a rounding error."""

    def eval(self, weight: float = 0.1) -> None:
        for parameter, state in self.state.items():
            parameter.data.lerp_(state["average"], weight)

    def train(self) -> None:
        self.eval(-1 / 9)


def test_optimizer_may_change_weights_for_evaluation(client: jinhollow.Client) -> None:
    job, alone = Job(0, ScheduleFreeAdam), Job(0, ScheduleFreeAdam)
    lab = job.open_lab(client, master_weights=lambda parameter: job.optimizer.state.get(parameter, {}).get("average"))
    for one in (job, alone):
        one.run_steps(3)
        one.optimizer.eval()
        one.optimizer.train()
        one.run_steps(3)
    assert torch.equal(flatten_weights(job.model), flatten_weights(alone.model))
    job.model[0].bias.data.zero_()
    job.optimizer.eval()
    with pytest.raises(jinhollow.ModelMismatchError, match=r"'0\.bias' was changed"), lab:
        job.run_steps(1)


def unfreeze_layer(job: Job) -> None:
    job.model.requires_grad_(True)


def replace_parameter(job: Job) -> None:
    job.model[4].bias = nn.Parameter(job.model[4].bias.detach().clone())


def resize_parameter(job: Job) -> None:
    job.model.table.data = torch.ones(9)


def tie_parameters(job: Job) -> None:
    job.model[2].bias = job.model[0].bias


def alias_parameters(job: Job) -> None:
    job.model.table.data = job.model[2].bias.data[:8]


def add_foreign_parameter(job: Job) -> None:
    job.optimizer.add_param_group({"params": [nn.Parameter(torch.ones(7))]})


def create_job_with_frozen_tensors() -> Job:
    job = Job()
    job.model[0].weight.requires_grad_(False)
    job.model.table = nn.Parameter(torch.ones(8))
    job.model.register_buffer("mask", torch.ones(32, dtype=torch.bool))
    job.model.register_buffer("codebook", torch.ones(1024, 32))
    job.model.register_buffer("counter", torch.tensor([0]))
    return job


def test_changed_module_is_refused_before_publishing(start_network: StartNetwork) -> None:
    client = start_network(create_job_with_frozen_tensors().model)[0].create_client()
    for edit_job, expected in [
        (unfreeze_layer, r"trains tensor '0.weight', which this run does not train"),
        (replace_parameter, "'4.bias' was removed, replaced, tied or resized"),
        (resize_parameter, "'table' was removed, replaced, tied or resized"),
        (tie_parameters, "'2.bias' was removed, replaced, tied or resized"),
        (alias_parameters, "shares memory with"),
        (add_foreign_parameter, r"shape \[7\] that is not in the module"),
        (lambda job: job.model.register_buffer("extra", torch.ones(1)), r"local=\['extra'\]"),
        (lambda job: job.model.register_buffer("mask", None), "'mask' was removed"),
        (lambda job: delattr(job.model, "mask"), "'mask' was removed"),
        (lambda job: job.model.mask[5:6].fill_(False), r"'mask' has changed, but is frozen.*local=\['mask'\]"),
        (lambda job: job.model.codebook[700].mul_(2), r"'codebook' has changed.*averaged=\['codebook'\]"),
        (lambda job: job.model[0].weight[3].neg_(), r"'0.weight' has changed"),
    ]:
        job = create_job_with_frozen_tensors()
        with pytest.raises(jinhollow.ModelMismatchError, match=expected), job.open_lab(client, steps_per_round=4):
            job.run_steps(2)
            edit_job(job)
            job.run_steps(2)
    assert not client.get_status().published


def test_local_mask_survives_restart_and_frozen_one_is_loaded(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    client, job = (
        start_network(create_job_with_frozen_tensors().model)[0].create_client(),
        create_job_with_frozen_tensors(),
    )
    job.model.mask[16:], job.model.counter[0] = False, 20  # As a restarted trainer loads them from its checkpoint.
    with job.open_lab(client, local=["mask"], close_timeout=0):
        job.model.mask[0] = False
        job.run_steps(1)
    assert client.get_status().published and job.model.mask.sum() == 15 and job.model.counter == 20

    job.open_lab(client).abort()
    assert job.model.mask.all() and "local=['mask'] keeps them" in caplog.text


def test_buffer_of_plain_state_dict_must_not_change(start_network: StartNetwork, tmp_path: Path) -> None:
    job = Job()
    job.model.register_buffer("average", torch.ones(4))
    safetensors.torch.save_file(job.model.state_dict(), path := tmp_path / "state.safetensors")
    lab = job.open_lab(start_network(path)[0].create_client(), close_timeout=0)
    with pytest.raises(jinhollow.ModelMismatchError, match="'average' has changed"), lab:
        job.model.average.mul_(0.9)
        job.run_steps(1)


def test_parameter_that_network_lacks_must_be_local(start_network: StartNetwork) -> None:
    client, job = start_network(INITIAL)[0].create_client(), Job()
    job.model.append(nn.Linear(32, 32))
    with pytest.raises(jinhollow.ModelMismatchError, match=r"local=\['5.bias', '5.weight'\]"):
        job.open_lab(client)
    job.optimizer, initial_bias = torch.optim.Adam(job.model.parameters()), job.model[5].bias.detach().clone()
    lab = job.open_lab(client, local=["5"], steps_per_round=4, overlap=True)
    job.run_steps(4)
    lab.abort()
    assert lab.published_round == 1 and not torch.equal(job.model[5].bias, initial_bias)


def test_tensor_that_founder_left_out_is_trained_only_if_lab_declares_it(
    start_network: StartNetwork, tmp_path: Path
) -> None:
    jinhollow.save_model(
        create_job_with_frozen_tensors().model, path := tmp_path / "0.safetensors", include_frozen=False
    )
    client, job = start_network(path)[0].create_client(), create_job_with_frozen_tensors()
    with pytest.raises(jinhollow.ModelMismatchError, match=r"local=\['0.weight'\]"), job.open_lab(client):
        unfreeze_layer(job)
        job.run_steps(1)
    job.open_lab(client, local=["0.weight"]).abort()


def test_no_model_is_loaded_into_unusually_long_graph(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL), Job()
    lab = job.open_lab(nodes[0].create_client(), steps_per_round=10, overlap=True)
    job.run_steps(10)

    def train_lab(client: jinhollow.Client, seed: int) -> None:
        with (other := Job(seed + 1)).open_lab(client, steps_per_round=10):
            other.run_steps(10)

    run_labs(nodes[1:], train_lab)
    assert lab._leader
    while lab._leader.synchronizer.view.round.number < 2:
        time.sleep(0.05)
    sum(compute_loss(job.model) for _ in range(30)).backward()
    assert lab.round == 1
    job.optimizer.step()
    lab.abort()
    assert lab.round == 2


def test_parameters_with_common_elements_are_refused(start_network: StartNetwork, tmp_path: Path) -> None:
    model, fused = nn.Sequential(nn.Linear(32, 16), nn.Linear(16, 32)), torch.zeros(16, 64)
    model[1].weight.data.copy_(model[0].weight.t())
    client = start_network(model)[0].create_client()
    model[0].weight, model[1].weight = nn.Parameter(fused[:, :32]), nn.Parameter(fused[:, 32:].t())
    jinhollow.Lab(model, torch.optim.SGD(model.parameters()), client=client).abort()
    model[1].weight = nn.Parameter(model[0].weight.t())
    with pytest.raises(jinhollow.ModelMismatchError, match=r"'1.weight' shares memory with '0.weight'"):
        jinhollow.Lab(model, torch.optim.SGD(model.parameters()), client=client).abort()
    with pytest.raises(jinhollow.ModelMismatchError, match="shares memory"):
        jinhollow.save_model(model, tmp_path / "tied.safetensors")


def load_distributed_checkpoint(model: nn.Module, saved: nn.Module, directory: Path) -> None:
    checkpoint.save(saved.state_dict(), checkpoint_id=directory, no_dist=True)
    checkpoint.load(model.state_dict(), checkpoint_id=directory, no_dist=True)


def copy_data(model: nn.Module, saved: nn.Module, _: Path) -> None:
    for parameter, value in zip(model.parameters(), saved.parameters(), strict=True):
        parameter.data.copy_(value)


def assign_data(model: nn.Module, saved: nn.Module, _: Path) -> None:
    for parameter, value in zip(model.parameters(), saved.parameters(), strict=True):
        parameter.data = value.data.clone()


def load_module_state(model: nn.Module, saved: nn.Module, _: Path) -> None:
    model.load_state_dict(saved.state_dict())


Edit = Callable[[nn.Module, nn.Module, Path], object]
# Each has the first tensor that it changes, and a function of the model and of another lab's model.
EDITS: dict[str, tuple[str, Edit]] = {
    "distributed checkpoint": ("0.bias", load_distributed_checkpoint),
    "load_state_dict": ("0.bias", load_module_state),
    "copy": ("0.bias", copy_data),
    "assignment": ("0.bias", assign_data),
    "one layer": ("2.bias", lambda model, saved, path: copy_data(model[2], saved[2], path)),
    "one row": ("2.weight", lambda model, saved, _: model[2].weight.data[60].copy_(saved[2].weight[60].detach())),
    "one bit": ("4.weight", lambda model, *_: model[4].weight.data.view(torch.int32)[31, 1].bitwise_xor_(1)),
    "clamp": ("0.weight", lambda model, *_: model[0].weight.data.clamp_(-0.1, 0.1)),
    "permutation": ("2.weight", lambda model, *_: model[2].weight.data.copy_(model[2].weight.data.roll(1, 0))),
    "signs": ("2.weight", lambda model, *_: model[2].weight.data[:, 1].neg_()),
}


@pytest.mark.parametrize("step_count", [0, 45])
@pytest.mark.parametrize("name", EDITS)
def test_change_outside_step_raises_unless_declared(
    client: jinhollow.Client, tmp_path: Path, name: str, step_count: int
) -> None:
    job, other, (key, edit_model) = Job(), Job(seed=1), EDITS[name]
    lab = job.open_lab(client)
    other.run_steps(45)
    job.run_steps(step_count)
    edit_model(job.model, other.model, tmp_path / "first")
    assert not lab.has_certified_weights
    with pytest.raises(jinhollow.ModelMismatchError, match=rf"'{key}' was changed outside.*lab\.edit_weights"):
        job.run_steps(1)
    job.run_steps(1)  # A loop that catches the error continues from the certified weights.
    assert lab.has_certified_weights and torch.equal(flatten_weights(job.model), flatten_weights(INITIAL))

    with lab.edit_weights():
        edit_model(job.model, other.model, tmp_path / "second")
    edited = flatten_weights(job.model)
    job.run_steps(1)
    lab.abort()
    assert not lab.has_certified_weights and (flatten_weights(job.model) - edited).abs().max() < 0.02


@pytest.mark.parametrize("later_action", ["close", "edit"])
def test_change_before_close_or_edit_raises(client: jinhollow.Client, later_action: str) -> None:
    job = Job()
    with pytest.raises(jinhollow.ModelMismatchError, match=r"'0\.bias' was changed"), job.open_lab(client) as lab:
        job.run_steps(3)
        job.model[0].bias.data.zero_()
        if later_action == "edit":
            with lab.edit_weights():
                job.model[2].bias.zero_()
            job.run_steps(1)


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_change_after_failed_step_raises(client: jinhollow.Client, is_wrapped: bool) -> None:
    job = Job(0, OffloadedAdam if is_wrapped else torch.optim.Adam)
    with pytest.raises(jinhollow.ModelMismatchError, match="was changed"), job.open_lab(client):
        job.run_steps(3)
        inner = job.optimizer.optimizers[0] if is_wrapped else job.optimizer
        with pytest.raises(ZeroDivisionError), inner.register_step_pre_hook(lambda *_: 1 / 0):
            job.run_steps(1)
        job.model.load_state_dict(INITIAL.state_dict())
        job.run_steps(1)


@pytest.mark.parametrize("swap_weights", [load_module_state, copy_data, assign_data])
def test_undone_swap_keeps_progress(client: jinhollow.Client, tmp_path: Path, swap_weights: Edit) -> None:
    job = Job()
    lab = job.open_lab(client)
    job.run_steps(20)
    backup = pickle.loads(pickle.dumps(copy.deepcopy(job.model)))  # The copies do not take the Lab along.
    swap_weights(job.model, INITIAL, tmp_path)
    swap_weights(job.model, backup, tmp_path)
    job.run_steps(1)
    lab.abort()
    assert not lab.has_certified_weights


def test_edit_is_part_of_update(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = Job(seed)
        with job.open_lab(client) as lab:
            job.run_steps(2)
            with lab.edit_weights():
                job.model[4].bias.add_(0.1)

    nodes = start_network(INITIAL)
    run_labs(nodes, train_lab)
    assert (nodes[0].create_client().get_weights(1)["4.bias"] - INITIAL[4].bias).min() > 0.03


def test_idle_last_optimizer_does_not_stop_publishing(start_network: StartNetwork) -> None:
    job = Job()
    job.optimizer, idle = torch.optim.Adam(job.model[:4].parameters()), torch.optim.Adam(job.model[4].parameters())
    client = start_network(INITIAL)[0].create_client()
    lab = jinhollow.Lab(job.model, [job.optimizer, idle], steps_per_round=20, overlap=True, client=client)
    job.run_steps(19)
    assert lab.published_round == 0
    job.run_steps(1)
    lab.abort()
    assert lab.published_round == 1


@pytest.mark.parametrize("fused", [False, True])
def test_skipped_steps_do_not_count(client: jinhollow.Client, fused: bool) -> None:
    job, scaler = Job(fused=fused), torch.amp.GradScaler("cpu", init_scale=2.0**40)
    with job.open_lab(client, steps_per_round=4, close_timeout=0) as lab:
        for _ in range(4):  # Every gradient overflows float16.
            job.optimizer.zero_grad()
            with torch.autocast("cpu", torch.float16):
                loss = compute_loss(job.model)
            scaler.scale(loss).backward()
            scaler.step(job.optimizer)
            scaler.update()
    assert lab.published_round == 0


def test_steps_without_hooks_are_published_with_their_count(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = Job(seed)
        # Like the replay of a CUDA graph, the second optimizer runs no hook of the Lab.
        observed = job.optimizer if seed == 0 else torch.optim.Adam(job.model.parameters())
        with jinhollow.Lab(job.model, observed, client=client) as lab:
            for _ in range(20 + seed):
                lab.run_step(lambda: job.run_steps(1))

    nodes = start_network(INITIAL)
    run_labs(nodes, train_lab)
    client = nodes[0].create_client()
    assert evaluate_round(client, 1) < 0.8 * evaluate_round(client, 0)
    assert [entry["steps"] for entry in client.get_contributions(1)] == [20, 21, 22, 23]


def test_round_without_step_is_reported(start_network: StartNetwork, caplog: pytest.LogCaptureFixture) -> None:
    client = start_network(INITIAL, round_seconds=1)[0].create_client()
    with Job().open_lab(client) as lab:
        first_round = lab.round
        client.get_model(first_round + 2, wait=60)
    assert f"round {first_round} passed without a step" in caplog.text


def test_checksum_of_column_slice_has_only_its_elements(client: jinhollow.Client) -> None:
    job, matrix = Job(), torch.zeros(32, 2048)
    job.model[4].weight.data = matrix[:, :64]
    lab = job.open_lab(client)
    matrix[:, 64:] = 1
    assert lab.has_certified_weights
    matrix[:, :64] = 1
    assert not lab.has_certified_weights
    lab.abort()


def test_embedding_with_max_norm_keeps_progress(start_network: StartNetwork) -> None:
    model = nn.Embedding(100, 128, max_norm=1)
    optimizer = torch.optim.SGD(model.parameters())
    lab = jinhollow.Lab(model, optimizer, client=start_network(model)[0].create_client())
    for index in torch.arange(100):
        optimizer.zero_grad()
        model(index).sum().backward()
        optimizer.step()
    lab.abort()
    assert model.weight.norm(dim=1).max() < 1.1


def test_frozen_integer_and_boolean_tensors_are_distributed(start_network: StartNetwork, tmp_path: Path) -> None:
    founder, job, reader = Job(), Job(), Job()
    for model in (founder.model, job.model, reader.model):
        model.register_buffer("mask", torch.rand(256) < 0.5)
        model.permutation = nn.Parameter(torch.randperm(256), requires_grad=False)
    client = start_network(founder.model)[0].create_client()
    with job.open_lab(client, close_timeout=0):
        job.run_steps(1)
    assert client.get_status().published
    (exported := tmp_path / "exported.safetensors").write_bytes(client.get_model(0))
    jinhollow.load_model(reader.model, exported)
    for model in (job.model, reader.model):
        assert torch.equal(model.mask, founder.model.mask) and torch.equal(model.permutation, founder.model.permutation)


def test_trainable_parameter_without_elements_is_ignored(client: jinhollow.Client) -> None:
    job = Job()
    job.model.empty = nn.Parameter(torch.empty(0))
    job.optimizer.add_param_group({"params": [job.model.empty]})
    job.open_lab(client).abort()


def test_buffer_that_is_assigned_in_inference_mode_is_loaded(start_network: StartNetwork, tmp_path: Path) -> None:
    initial = Job().model
    initial.register_buffer("scale", torch.ones(8))
    jinhollow.save_model(initial, path := tmp_path / "initial.safetensors")

    def train_lab(client: jinhollow.Client, index: int) -> None:
        job = Job(index)
        with torch.inference_mode():
            job.model.register_buffer("scale", torch.zeros(8))
        with job.open_lab(client, steps_per_round=2, close_timeout=0):
            assert torch.equal(job.model.scale, initial.scale)
            with torch.inference_mode():
                job.model.scale = torch.full((8,), 2.0 + index)
            job.run_steps(2)
            assert torch.equal(job.model.scale, client.get_weights(1, wait=60)["scale"])

    run_labs(start_network(path), train_lab)
