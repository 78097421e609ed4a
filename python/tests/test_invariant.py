"""What the optimizer trains is the network's tensors, starting from the certified values."""

import copy
from collections.abc import Callable
from pathlib import Path

import pytest
import torch
from regression import INITIAL, Job, compute_loss, evaluate_round
from support import StartNetwork, flatten_weights, run_labs
from torch import nn
from torch.distributed import checkpoint

import jinhollow


class MasterWeightAdam(torch.optim.Adam):
    """Steps from a copy of each parameter in its state."""

    @torch.no_grad()
    def step(self) -> None:
        for parameter, state in self.state.items():
            parameter.copy_(state["master"])
        super().step()
        for parameter, state in self.state.items():
            state["master"] = parameter.clone()


class HiddenMasterAdam(torch.optim.Adam):
    """Steps from a flat copy of the parameters outside its state."""

    master: torch.Tensor | None = None

    @torch.no_grad()
    def step(self) -> None:
        parameters = self.param_groups[0]["params"]
        if self.master is not None:
            nn.utils.vector_to_parameters(self.master, parameters)
        super().step()
        self.master = nn.utils.parameters_to_vector(parameters)


def test_master_weights_in_state_follow_each_model(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = Job(seed, MasterWeightAdam)
        with job.open_lab(client, steps_per_round=30) as lab:
            for _ in range(3):
                job.run_steps(29 + (lab.round == 1))
                certified = flatten_weights(job.model)
                assert lab.has_certified_weights
                job.run_steps(1)
                assert (flatten_weights(job.model) - certified).abs().max() < 0.01
            lab.abort()

    run_labs(start_network(INITIAL), train_lab)


def test_master_weights_outside_state_are_refused(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = Job(seed, HiddenMasterAdam)
        with pytest.raises(jinhollow.UnsupportedError, match="own copy"), job.open_lab(client, steps_per_round=30):
            job.run_steps(31)

    run_labs(start_network(INITIAL), train_lab)


def test_master_weights_of_second_optimizer_are_refused(start_network: StartNetwork) -> None:
    job = Job()
    job.optimizer = torch.optim.Adam(job.model[:4].parameters())
    second = HiddenMasterAdam(job.model[4].parameters())
    second.master = torch.ones(64 * 32 + 32)
    nn.utils.vector_to_parameters(second.master.clone(), job.model[4].parameters())
    client = start_network(INITIAL)[0].create_client()
    with pytest.raises(jinhollow.UnsupportedError), jinhollow.Lab(job.model, [job.optimizer, second], client=client):
        job.run_steps(1)
        second.step()


def unfreeze_layer(job: Job) -> None:
    job.model.requires_grad_(True)


def replace_parameter(job: Job) -> None:
    job.model[4].bias = nn.Parameter(job.model[4].bias.detach().clone())


def tie_parameters(job: Job) -> None:
    job.model[2].bias = job.model[0].bias


def add_foreign_parameter(job: Job) -> None:
    job.optimizer.add_param_group({"params": [nn.Parameter(torch.ones(7))]})


@pytest.mark.parametrize("include_frozen", [False, True])
def test_changed_module_is_refused_before_publishing(
    start_network: StartNetwork, tmp_path: Path, include_frozen: bool
) -> None:
    def create_job() -> Job:
        job = Job()
        job.model[0].weight.requires_grad_(False)
        return job

    jinhollow.save_model(create_job().model, tmp_path / "initial.safetensors", include_frozen=include_frozen)
    client = start_network(tmp_path / "initial.safetensors")[0].create_client()
    for edit_job, expected in [
        (unfreeze_layer, "'0.weight', which the network " + ("freezes" if include_frozen else "does not have")),
        (replace_parameter, r"shape \[32\] that is not in the module"),
        (tie_parameters, "'2.bias' was removed, replaced, tied or resized"),
        (add_foreign_parameter, r"shape \[7\] that is not in the module"),
    ]:
        job = create_job()
        with pytest.raises(jinhollow.ModelMismatchError, match=expected), job.open_lab(client, steps_per_round=4):
            job.run_steps(2)
            edit_job(job)
            job.run_steps(2)
    assert not client.get_status().published


def test_omitted_parameter_with_own_optimizer_stays_local(start_network: StartNetwork) -> None:
    client, job = start_network(INITIAL)[0].create_client(), Job()
    job.model.append(nn.Linear(32, 32))
    with pytest.raises(jinhollow.ModelMismatchError, match=r"'5\.weight'"):
        jinhollow.Lab(job.model, torch.optim.Adam(job.model.parameters()), client=client)
    lab = job.open_lab(client, steps_per_round=4, overlap=True)
    job.run_steps(4)
    lab.abort()
    assert lab.published_round == 1


def test_tie_of_different_network_tensors_is_refused(start_network: StartNetwork) -> None:
    client, tied, aliased = start_network(INITIAL)[0].create_client(), Job(), Job()
    tie_parameters(tied)
    with pytest.raises(jinhollow.ModelMismatchError, match=r"ties '0.bias' and '2.bias'"):
        tied.open_lab(client)
    aliased.model[2].bias.data = aliased.model[0].bias.data
    with pytest.raises(jinhollow.ModelMismatchError, match="shares memory"):
        aliased.open_lab(client)


def test_tie_of_copies_with_compression_error_is_accepted(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    initial, job = copy.deepcopy(INITIAL), Job()
    initial[2].bias.data = initial[0].bias.data.round(decimals=2)
    tie_parameters(job)
    job.optimizer = torch.optim.Adam(job.model.parameters())
    job.open_lab(start_network(initial)[0].create_client()).abort()
    assert torch.equal(job.model[0].bias, initial[2].bias)
    assert "ties '0.bias' and '2.bias'" in caplog.text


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
        parameter.data = value.data


def copy_first_layer(model: nn.Module, saved: nn.Module, directory: Path) -> None:
    copy_data(model[0], INITIAL[0], directory)


def test_partial_copy_of_local_checkpoint_is_found(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    job = Job()
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    job.run_steps(5)
    saved = copy.deepcopy(job.model)
    job.run_steps(40)
    copy_data(job.model[0], saved[0], tmp_path)
    job.run_steps(1)
    lab.abort()
    assert "overwritten" in caplog.text


def test_partial_copy_of_foreign_checkpoint_is_found(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    job, other = Job(), Job(seed=1)
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    other.run_steps(5)
    job.run_steps(45)
    copy_data(job.model[0], other.model[0], tmp_path)
    job.run_steps(1)
    lab.abort()
    assert "overwritten" in caplog.text


@pytest.mark.xfail(strict=True, reason="known issue: unknown values in a part of the model count as training")
def test_partial_copy_of_foreign_checkpoint_with_equal_progress_is_found(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    job, other = Job(), Job(seed=1)
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    other.run_steps(45)
    job.run_steps(45)
    copy_data(job.model[0], other.model[0], tmp_path)
    job.run_steps(1)
    lab.abort()
    assert "overwritten" in caplog.text


@pytest.mark.parametrize("load_weights", [load_distributed_checkpoint, copy_data, assign_data, copy_first_layer])
def test_checkpoint_loaded_in_place_is_replaced_by_certified_weights(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture, load_weights: Callable[..., None]
) -> None:
    job = Job()
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    job.run_steps(5)
    saved = copy.deepcopy(job.model)
    job.run_steps(40)
    load_weights(job.model, saved, tmp_path / "checkpoint")
    job.run_steps(1)
    lab.abort()
    assert "overwritten" in caplog.text
    assert torch.equal(flatten_weights(job.model), flatten_weights(INITIAL))


def test_changes_by_training_loop_keep_progress(start_network: StartNetwork) -> None:
    client = start_network(INITIAL)[0].create_client()
    for edit_parameter, interval in [
        (lambda parameter: parameter.clamp_(-0.02, 0.02), 1),
        (lambda parameter: parameter.div_(parameter.norm()), 1),
        (lambda parameter: parameter.mul_(parameter.abs() > parameter.abs().quantile(0.3)), 10),
    ]:
        job, restored_steps = Job(), []
        lab = job.open_lab(client)
        for step in range(1, 51):
            job.run_steps(1)
            restored_steps += [step] * lab.has_certified_weights
            with torch.no_grad():
                for parameter in job.model.parameters() if step % interval == 0 else []:
                    edit_parameter(parameter)
        lab.abort()
        assert restored_steps in ([], [2])


def load_module_state(model: nn.Module, saved: nn.Module, _: Path) -> None:
    model.load_state_dict(saved.state_dict())


def clamp_parameters(model: nn.Module) -> None:
    for parameter in model.parameters():
        parameter.data.clamp_(-0.12, 0.12)


@pytest.mark.parametrize(
    ("swap_weights", "restore_weights", "is_clamp_first"),
    [
        (load_module_state, load_module_state, True),
        (load_module_state, load_module_state, False),
        (load_module_state, copy_data, True),
        (load_module_state, copy_data, False),
        (copy_data, load_module_state, True),
    ],
)
def test_clamp_and_undone_swap_keep_progress(
    start_network: StartNetwork,
    tmp_path: Path,
    swap_weights: Callable[..., None],
    restore_weights: Callable[..., None],
    is_clamp_first: bool,
) -> None:
    job = Job()
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    job.run_steps(20)
    if is_clamp_first:
        clamp_parameters(job.model)
    backup = copy.deepcopy(job.model)
    backup.load_state_dict(job.model.state_dict())  # The copy has the monitor's hooks too.
    swap_weights(job.model, INITIAL, tmp_path)
    restore_weights(job.model, backup, tmp_path)
    if not is_clamp_first:
        clamp_parameters(job.model)
    job.run_steps(1)
    lab.abort()
    assert not lab.has_certified_weights


@pytest.mark.parametrize("load_weights", [load_module_state, copy_data])
def test_repeated_load_of_recent_checkpoint_is_found(
    start_network: StartNetwork, tmp_path: Path, load_weights: Callable[..., None]
) -> None:
    job = Job()
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    job.run_steps(20)
    saved = copy.deepcopy(job.model)
    job.run_steps(1)
    load_weights(job.model, saved, tmp_path)
    load_module_state(job.model, saved, tmp_path)
    job.run_steps(1)
    lab.abort()
    assert lab.has_certified_weights


def test_rare_changes_of_one_tensor_keep_progress(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    client = start_network(INITIAL)[0].create_client()
    for edit_parameter in [
        lambda parameter: parameter.clamp_(-0.001, 0.002),
        lambda parameter: parameter.div_(parameter.norm(dim=0) / 3),
        lambda parameter: parameter[30:34].normal_(),
        lambda parameter: parameter.div_(parameter.norm(dim=1, keepdim=True) / 3),
        lambda parameter: parameter.mul_(parameter.abs() > parameter.abs().quantile(0.97)),
    ]:
        job = Job()
        lab = job.open_lab(client)
        job.run_steps(30)
        edit_parameter(job.model[2].weight.data)
        job.run_steps(2)
        lab.abort()
        assert "overwritten" not in caplog.text


def test_pruning_and_clamping_in_half_precision_keep_progress(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    client = start_network(INITIAL)[0].create_client()
    for edit_parameter in [
        lambda parameter: parameter.mul_(parameter.abs() > parameter.abs().median()),
        lambda parameter: parameter.clamp_(-0.06, 0.06),
    ]:
        job = Job()
        job.model.bfloat16()
        job.optimizer.param_groups[0]["lr"] = 2e-5
        lab = job.open_lab(client)
        with torch.autocast("cpu", torch.bfloat16):
            job.run_steps(10)
            for parameter in job.model.parameters():
                edit_parameter(parameter.data)
            job.run_steps(2)
        lab.abort()
        assert "overwritten" not in caplog.text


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
def test_skipped_steps_do_not_count(start_network: StartNetwork, fused: bool) -> None:
    job, scaler = Job(fused=fused), torch.amp.GradScaler("cpu", init_scale=2.0**40)
    with job.open_lab(start_network(INITIAL)[0].create_client(), steps_per_round=4, close_timeout=0) as lab:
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


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_sample_of_column_slice_has_only_its_elements(start_network: StartNetwork, is_overwritten: bool) -> None:
    job, matrix = Job(), torch.zeros(32, 2048)
    job.model[4].weight.data = matrix[:, :64]
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    (matrix[:, :64] if is_overwritten else matrix[:, 64:]).fill_(1)
    has_certified_weights = lab.has_certified_weights
    job.run_steps(1)
    lab.abort()
    assert has_certified_weights != is_overwritten
    assert torch.equal(flatten_weights(job.model), flatten_weights(INITIAL)) == is_overwritten


LOCAL_HEAD_IS_REFUSED = pytest.mark.xfail(
    strict=True, raises=jinhollow.ModelMismatchError, reason="journal/bugs/bug-local-parameter-refused.md"
)


@pytest.mark.parametrize("case", ["wrapper", pytest.param("load_model", marks=LOCAL_HEAD_IS_REFUSED)])
def test_module_with_local_head_matches_names(start_network: StartNetwork, tmp_path: Path, case: str) -> None:
    job, head = Job(), nn.Linear(32, 32)
    if case == "wrapper":
        model = nn.ModuleDict({"body": job.model, "head": head})
        jinhollow.Lab(model, job.optimizer, client=start_network(INITIAL)[0].create_client()).abort()
    else:
        jinhollow.save_model(INITIAL, tmp_path / "model.safetensors")
        jinhollow.load_model(job.model.append(head), tmp_path / "model.safetensors")


def test_load_model_refuses_extra_layers_and_ambiguous_wrapper(tmp_path: Path) -> None:
    jinhollow.save_model(INITIAL, model_file := tmp_path / "model.safetensors")
    with pytest.raises(jinhollow.ModelMismatchError, match=r"5\.weight"):
        jinhollow.load_model(Job().model.append(nn.Linear(32, 32)), model_file)
    jinhollow.load_model(Job().model.append(nn.Linear(32, 32).requires_grad_(False)), model_file)
    with pytest.raises(jinhollow.ModelMismatchError):
        jinhollow.load_model(nn.ModuleDict({"first": Job().model, "second": Job().model}), model_file)


@pytest.mark.parametrize("is_copy_first", [False, True])
def test_mixed_swap_that_ends_with_earlier_step_is_found(
    start_network: StartNetwork, tmp_path: Path, is_copy_first: bool
) -> None:
    job = Job()
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    job.run_steps(20)
    saved = copy.deepcopy(job.model)
    job.run_steps(1)
    copy_data(saved[2:], job.model[2:], tmp_path)  # Only the first layer is outdated.
    (copy_data if is_copy_first else load_module_state)(job.model, INITIAL, tmp_path)
    (load_module_state if is_copy_first else copy_data)(job.model, saved, tmp_path)
    job.run_steps(1)
    lab.abort()
    assert lab.has_certified_weights


@pytest.mark.parametrize("dimension", [0, 1])
def test_normalization_after_load_keeps_progress(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture, dimension: int
) -> None:
    def normalize_matrices(model: nn.Module) -> None:
        for layer in model[::2]:
            layer.bias.requires_grad_(False)
            layer.weight.data.div_(layer.weight.data.norm(dim=dimension, keepdim=True))

    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = Job(seed)
        normalize_matrices(job.model)
        lab = job.open_lab(client, steps_per_round=200, overlap=True)
        while lab.published_round < 2:
            job.run_steps(1)
            normalize_matrices(job.model)
        lab.abort()

    normalize_matrices(initial := copy.deepcopy(INITIAL))
    run_labs(start_network(initial), train_lab)
    assert "overwritten" not in caplog.text


def test_embedding_with_max_norm_keeps_progress(start_network: StartNetwork, caplog: pytest.LogCaptureFixture) -> None:
    model = nn.Embedding(100, 128, max_norm=1)
    optimizer = torch.optim.SGD(model.parameters())
    lab = jinhollow.Lab(model, optimizer, client=start_network(model)[0].create_client())
    for index in torch.arange(100):
        optimizer.zero_grad()
        model(index).sum().backward()
        optimizer.step()
    lab.abort()
    assert "overwritten" not in caplog.text


def test_changed_frozen_buffer_is_reported(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    job, model_file = Job(), tmp_path / "initial.safetensors"
    for name in ("codebook", "table"):
        job.model.register_buffer(name, torch.ones(1024, 32))
    jinhollow.save_model(job.model, model_file, include_frozen=True)
    with job.open_lab(start_network(model_file)[0].create_client(), close_timeout=0):
        job.model.codebook.mul_(2)
        job.run_steps(1)
    assert "training changes 1 buffers, such as 'codebook'" in caplog.text


@pytest.mark.parametrize(("threshold", "is_overwrite"), [(0.02, False), (torch.inf, True)])
def test_pruning_with_rescaling_is_overwrite_only_if_no_value_remains(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture, threshold: float, is_overwrite: bool
) -> None:
    job = Job()
    lab = job.open_lab(start_network(INITIAL)[0].create_client())
    job.run_steps(10)
    for parameter in job.model.parameters():
        parameter.data.mul_(2 * (parameter.abs() > threshold))
    job.run_steps(2)
    lab.abort()
    assert ("overwritten" in caplog.text) == is_overwrite


def test_frozen_integer_and_boolean_tensors_are_distributed(start_network: StartNetwork, tmp_path: Path) -> None:
    founder, job, reader, path = Job(), Job(), Job(), tmp_path / "initial.safetensors"
    for model in (founder.model, job.model, reader.model):
        model.register_buffer("mask", torch.rand(256) < 0.5)
        model.permutation = nn.Parameter(torch.randperm(256), requires_grad=False)
    jinhollow.save_model(founder.model, path, include_frozen=True)
    client = start_network(path)[0].create_client()
    with job.open_lab(client, close_timeout=0):
        job.run_steps(1)
    assert client.get_status().published
    (exported := tmp_path / "exported.safetensors").write_bytes(client.get_model(0))
    jinhollow.load_model(reader.model, exported)
    for model in (job.model, reader.model):
        assert torch.equal(model.mask, founder.model.mask) and torch.equal(model.permutation, founder.model.permutation)


def test_inexact_conversion_of_integer_tensor_is_refused(tmp_path: Path) -> None:
    model, path = nn.Linear(2, 2), tmp_path / "model.safetensors"
    model.register_buffer("seeds", torch.tensor([0.5]).repeat(1 << 15))
    jinhollow.save_model(model, path, include_frozen=True)
    model.seeds = torch.full([1 << 15], 2**24 + 1)
    with pytest.raises(jinhollow.ModelMismatchError, match="'seeds'"):
        jinhollow.load_model(model, path)
    with pytest.raises(ValueError, match="'seeds'"):
        jinhollow.save_model(model, path, include_frozen=True)


def test_trainable_parameter_without_elements_is_ignored(start_network: StartNetwork) -> None:
    job = Job()
    job.model.empty = nn.Parameter(torch.empty(0))
    job.optimizer.add_param_group({"params": [job.model.empty]})
    job.open_lab(start_network(INITIAL)[0].create_client()).abort()


def test_changed_frozen_parameter_is_reported(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    job, model_file = Job(), tmp_path / "initial.safetensors"
    for name in ("average", "table"):
        job.model.register_parameter(name, nn.Parameter(torch.ones(32), requires_grad=False))
    jinhollow.save_model(job.model, model_file, include_frozen=True)
    with job.open_lab(start_network(model_file)[0].create_client(), close_timeout=0):
        job.run_steps(2)
        job.model.average.lerp_(job.model[4].bias.detach(), 0.01)
        job.run_steps(1)
    assert "training changes 1 parameters, such as 'average'" in caplog.text


def test_integer_counter_stays_local_and_changed_mask_is_reported(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    job, model_file = Job(), tmp_path / "initial.safetensors"
    job.model.register_buffer("counter", torch.tensor([0]))
    for name in ("mask", "table"):
        job.model.register_buffer(name, torch.tensor([True, False]))
    jinhollow.save_model(job.model, model_file, include_frozen=True)
    job.model.counter.fill_(20)
    with job.open_lab(start_network(model_file)[0].create_client(), close_timeout=0):
        job.model.mask.logical_not_()
        job.run_steps(1)
    assert job.model.counter == 20 and "'counter' stays each lab's own" in caplog.text
    assert "training changes 1 buffers, such as 'mask'" in caplog.text


@pytest.mark.parametrize("dtype", [torch.bool, torch.float32])
def test_change_of_frozen_tensor_after_first_update_logs_warning(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture, dtype: torch.dtype
) -> None:
    def create_job(seed: int) -> Job:
        job = Job(seed)
        job.model.mask = nn.Parameter(torch.ones(32, dtype=dtype), requires_grad=False)
        return job

    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = create_job(seed)
        with job.open_lab(client, steps_per_round=1):
            job.run_steps(1)
            job.model.mask[16:] = seed > 0
            job.run_steps(2)

    jinhollow.save_model(create_job(0).model, path := tmp_path / "initial.safetensors", include_frozen=True)
    run_labs(start_network(path), train_lab)
    assert caplog.text.count("such as 'mask'") == 1


@pytest.mark.parametrize("deletes_attribute", [False, True])
def test_removed_boolean_buffer_logs_warning(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture, deletes_attribute: bool
) -> None:
    job = Job(0)
    job.model.register_buffer("mask", torch.arange(32) < 16)
    jinhollow.save_model(job.model, path := tmp_path / "initial.safetensors", include_frozen=True)
    client = start_network(path)[0].create_client()
    with job.open_lab(client, close_timeout=0):
        job.model.register_buffer("mask", None)
        if deletes_attribute:
            del job.model.mask
        job.run_steps(1)
    assert client.get_status().published
    assert caplog.text.count("such as 'mask'") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: Lab loads every frozen tensor")
def test_pruned_frozen_mask_is_kept_or_reported_after_restart(
    start_network: StartNetwork, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    job = Job()
    job.model.register_buffer("mask", torch.ones(32, dtype=torch.bool))
    jinhollow.save_model(job.model, path := tmp_path / "initial.safetensors", include_frozen=True)
    job.model.mask[16:] = False  # As the restarted trainer loads it from its own checkpoint.
    job.open_lab(start_network(path)[0].create_client()).abort()
    assert not job.model.mask.all() or "'mask'" in caplog.text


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
