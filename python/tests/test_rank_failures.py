"""No rank of a distributed job waits forever for another."""

import copy
import datetime
import time
from pathlib import Path
from unittest import mock

import pytest
import safetensors.torch
import torch
from localnet import Node
from ranks import start_ranks
from regression import INITIAL, Job, compute_loss, evaluate_model
from support import StartNetwork
from torch import distributed, nn
from torch.distributed import fsdp

import jinhollow
from jinhollow.control import ControlGroup, select_nccl_interfaces
from jinhollow.declarations import DeclaredTensors
from jinhollow.fragments import Piece


def create_job() -> Job:
    job = Job(distributed.get_rank())
    job.model = nn.parallel.DistributedDataParallel(job.model)
    return job


def fail_on_rank_zero(*_: object) -> None:
    if distributed.get_rank() == 0:
        raise MemoryError("injected")


def fail_on_rank_one(*_: object) -> None:
    if distributed.get_rank() == 1:
        raise MemoryError("injected")


def run_cases() -> jinhollow.Shard:
    distributed.init_process_group("gloo")
    distributed.new_group([0])  # The ranks have now created different numbers of groups.
    job = create_job()
    with pytest.raises(jinhollow.UnsupportedError, match="join"), job.open_lab(None), job.model.join():
        job.run_steps(3 + distributed.get_rank())
    for evaluate in (fail_on_rank_zero, fail_on_rank_one):
        with pytest.raises(Exception, match="injected"):
            create_job().open_lab(None, evaluate=evaluate)
    for owner, name, fail in [
        (Piece, "read_shard", fail_on_rank_zero),
        (DeclaredTensors, "check_module", fail_on_rank_one),
    ]:
        lab = (job := create_job()).open_lab(None, steps_per_round=2)
        original = getattr(owner, name)
        with mock.patch.object(owner, name, lambda *arguments, fail=fail, call=original: fail() or call(*arguments)):
            with pytest.raises(Exception, match="injected"), lab:
                job.run_steps(2)
            with pytest.raises(Exception, match="injected"):
                create_job().open_lab(None)
    with (
        pytest.raises(jinhollow.ModelMismatchError, match=r"'2\.bias' was changed"),
        (job := create_job()).open_lab(None),
    ):
        job.run_steps(1)
        job.model.module[2].bias.data[5] += distributed.get_rank()
        job.run_steps(1)

    model, losses = fsdp.fully_shard(copy.deepcopy(INITIAL), mesh=distributed.init_device_mesh("cpu", (2,))), []
    optimizer = torch.optim.Adam(model.parameters())
    jinhollow.Lab(model, optimizer, evaluate=lambda model, _: losses.append(evaluate_model(model))).close()
    assert losses == [evaluate_model(INITIAL)]
    return jinhollow.get_shard()


def test_every_rank_gets_each_failure_and_the_shard(start_network: StartNetwork, tmp_path: Path) -> None:
    with start_ranks(start_network(INITIAL)[2], tmp_path, 2, run_cases) as wait_for_ranks:
        assert wait_for_ranks() == [(2, 4), (2, 4)]


def create_model_with_buffer() -> nn.Module:
    model = copy.deepcopy(INITIAL)
    model.register_buffer("projection", torch.randn(8))
    return model


def load_sharded_buffer() -> torch.Tensor:
    distributed.init_process_group("gloo")
    model = fsdp.fully_shard(create_model_with_buffer(), mesh=distributed.init_device_mesh("cpu", (2,)))
    with jinhollow.Lab(model, torch.optim.Adam(model.parameters())) as lab:
        evaluate_model(model)  # The parameters stay gathered.
        assert lab.has_certified_weights
    return model.projection


def test_every_rank_gets_buffer_that_is_listed_as_trained(start_network: StartNetwork, tmp_path: Path) -> None:
    initial, path = create_model_with_buffer(), tmp_path / "state.safetensors"
    safetensors.torch.save_file(initial.state_dict(), path)
    with start_ranks(start_network(path)[0], tmp_path, 2, load_sharded_buffer) as wait_for_ranks:
        assert [torch.equal(buffer, initial.projection) for buffer in wait_for_ranks()] == [True, True]


def fail_in_sharded_forward_pass() -> bool:
    """Return whether the rank's shards have their local progress after an exception in `evaluate`."""
    distributed.init_process_group("gloo")
    job, mesh, trained = Job(), distributed.init_device_mesh("cpu", (2,)), []
    for module in (job.model[0], job.model[2], job.model):
        fsdp.fully_shard(module, mesh=mesh)
    job.optimizer = torch.optim.Adam(shards := list(job.model.parameters()))

    def record_shards(*_: object) -> None:
        trained[:] = [shard.to_local().clone() for shard in shards]

    def raise_error(*_: object) -> None:
        raise MemoryError("injected")

    def evaluate(model: nn.Module, _: int) -> float:
        if trained:
            model[0].register_forward_hook(raise_error)
        return evaluate_model(model)

    job.optimizer.register_step_post_hook(record_shards)
    with pytest.raises(MemoryError), job.open_lab(None, steps_per_round=2, evaluate=evaluate):
        job.run_steps(10**6)
    return all(torch.equal(shard.to_local(), value) for shard, value in zip(shards, trained, strict=True))


def test_error_in_sharded_evaluation_on_all_ranks_keeps_local_progress(
    start_network: StartNetwork, tmp_path: Path
) -> None:
    node = start_network(INITIAL, round_seconds=2)[0]
    with start_ranks(node, tmp_path, 2, fail_in_sharded_forward_pass) as wait_for_ranks:
        assert wait_for_ranks() == [True, True]


def wait_for_slow_leader() -> str:
    distributed.init_process_group("gloo")
    group = distributed.new_group(timeout=datetime.timedelta(seconds=3))
    with pytest.MonkeyPatch.context() as patch:  # The backend's name selects the interface as in a job on GPUs.
        patch.delenv("GLOO_SOCKET_IFNAME")
        patch.setenv("NCCL_SOCKET_IFNAME", "lo")
        patch.setattr(distributed, "get_backend", lambda _: "nccl")
        control = ControlGroup(group)
    assert control._backend.options._timeout.seconds == 3
    return control.call_on_leader(lambda: time.sleep(5) or "result")


def test_call_on_leader_outlasts_timeout_of_job(tmp_path: Path) -> None:
    with start_ranks(Node(0, "", "", []), tmp_path, 2, wait_for_slow_leader) as wait_for_ranks:
        assert wait_for_ranks() == ["result"] * 2


@pytest.mark.quick
@pytest.mark.parametrize(
    ("setting", "expected"),
    [
        ("", "ib0 eth1 eth10 docker0 lo"),
        ("eth1,ib", "eth1 eth10 ib0"),
        ("=eth1", "eth1"),
        ("^lo,docker", "eth1 eth10 ib0"),
        ("^=lo,eth1", "docker0 eth10 ib0"),
    ],
)
def test_interfaces_follow_nccl_setting(setting: str, expected: str) -> None:
    assert select_nccl_interfaces(["lo", "docker0", "eth1", "eth10", "ib0"], setting) == expected.split()


def fail_in_sharded_forward_pass_on_rank_one(error_seconds: float) -> str:
    distributed.init_process_group("gloo", timeout=datetime.timedelta(seconds=10))
    jinhollow.lab._EVALUATION_ERROR_SECONDS = error_seconds
    model, mesh = copy.deepcopy(INITIAL), distributed.init_device_mesh("cpu", (2,))
    for module in (model[0], model[2], model):
        fsdp.fully_shard(module, mesh=mesh)
    model[0].register_forward_hook(fail_on_rank_one)
    with pytest.raises((MemoryError, RuntimeError)) as raised:
        jinhollow.Lab(model, torch.optim.Adam(model.parameters()), evaluate=lambda model, _: evaluate_model(model))
    return repr(raised.value)


@pytest.mark.parametrize("error_seconds", [1, 30])
def test_error_in_sharded_evaluation_on_one_rank_is_raised(
    start_network: StartNetwork, tmp_path: Path, error_seconds: float
) -> None:
    with start_ranks(
        start_network(INITIAL)[0], tmp_path, 2, fail_in_sharded_forward_pass_on_rank_one, error_seconds
    ) as wait_for_ranks:
        assert wait_for_ranks()[1] == "MemoryError('injected')"


def skip_overflowing_losses(pass_counts: tuple[int, int]) -> bool:
    distributed.init_process_group("gloo")
    lab = (job := create_job()).open_lab(None)
    job.run_steps(1)
    with lab.edit_weights():
        job.model.module[4].weight.fill_(1e30)
    deadline = time.monotonic() + 10
    while True:
        is_finite = bool(sum(compute_loss(job.model) for _ in range(pass_counts[distributed.get_rank()])).isfinite())
        distributed.all_reduce(flags := torch.tensor([time.monotonic() > deadline, not is_finite]))
        if flags[0] or not flags[1]:
            break
    lab.abort()
    return is_finite


@pytest.mark.parametrize("pass_counts", [(1, 1), (1, 3)])
def test_replicas_that_skip_overflowing_losses_recover(
    start_network: StartNetwork, tmp_path: Path, pass_counts: tuple[int, int]
) -> None:
    nodes = start_network(INITIAL, round_seconds=2)
    with start_ranks(nodes[0], tmp_path, 2, skip_overflowing_losses, pass_counts) as wait_for_ranks:
        assert wait_for_ranks() == [True, True]
