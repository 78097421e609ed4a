"""Master weights that appear in a step, come from a checkpoint, or are edited; and ranks that are no replicas."""

import copy
from pathlib import Path
from typing import Any

import pytest
import torch
from masters import MasterStateSgd, MasterWrapperSgd
from ranks import start_ranks
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork, flatten_weights
from test_end_states import start_round
from test_exact_updates import RecordingClient
from test_invariant import ScheduleFreeAdam
from torch import distributed
from torch.distributed.algorithms.ddp_comm_hooks import post_localSGD_hook
from torch.distributed.algorithms.model_averaging.averagers import PeriodicModelAverager
from torch.distributed.optim import PostLocalSGDOptimizer

import jinhollow


@pytest.fixture
def client(start_network: StartNetwork) -> jinhollow.Client:
    return start_network(INITIAL)[0].create_client()


def create_bfloat16_job(optimizer_class: Any) -> Job:
    job = Job()
    job.model.bfloat16().register_forward_pre_hook(lambda _, inputs: inputs[0].bfloat16())
    job.model.register_forward_hook(lambda *arguments: arguments[2].float())
    job.optimizer = optimizer_class(job.model.parameters(), lr=0.003)
    return job


def flatten_masters(job: Job) -> torch.Tensor:
    return flatten_weights({name: job.optimizer.get_master(tensor) for name, tensor in job.model.named_parameters()})


@pytest.mark.parametrize("is_reset", [False, True])
def test_update_lacks_rounding_error_of_new_master_weights(start_network: StartNetwork, is_reset: bool) -> None:
    node, job, alone = start_network(INITIAL)[0], *map(create_bfloat16_job, [MasterStateSgd] * 2)
    recorder, start = RecordingClient(node.api_url, node.api_token), flatten_weights(alone.model)
    with job.open_lab(recorder, close_timeout=0):
        for one in (job, alone) if is_reset else []:
            one.run_steps(1)
            with one.model[0].bias.register_hook(lambda gradient: gradient * torch.nan):
                one.run_steps(1)
        alone.model.load_state_dict(INITIAL.state_dict())
        alone.optimizer.state.clear()
        for one in (job, alone):
            one.run_steps(5)
    torch.testing.assert_close(flatten_weights(recorder.updates[1]), start - flatten_masters(alone), rtol=0, atol=1e-7)


def test_backup_keeps_digits_of_master_weights_that_nan_has_cleared(start_network: StartNetwork) -> None:
    node, job = start_network(INITIAL, round_seconds=3)[0], create_bfloat16_job(MasterStateSgd)
    recorder = RecordingClient(node.api_url, node.api_token)
    with job.open_lab(recorder, steps_per_round=5, close_timeout=0) as lab:
        while lab.results[-1:] != [jinhollow.RoundResult(lab.round - 1, accepted=True, reason=None)]:
            job.run_steps(1)
        carried = flatten_weights(recorder.updates[lab.round - 1])
        with job.model[0].bias.register_hook(lambda gradient: gradient * torch.nan):
            job.run_steps(1)
        start = flatten_weights(job.model)
        job.run_steps(1)
        snapshot, expected = {}, carried + start - flatten_masters(job)
        lab._exchange.take_snapshot(lab.round)
        for piece in lab._exchange.fragments[0].pieces:
            snapshot[piece.key] = lab._transfers.snapshot.read_piece(piece).clone()
        lab.abort()
    torch.testing.assert_close(flatten_weights(INITIAL) - flatten_weights(snapshot), expected, rtol=0, atol=1e-7)


@pytest.mark.parametrize("later_step_count", [0, 5])
def test_update_lacks_rounding_error_after_state_is_cleared(start_network: StartNetwork, later_step_count: int) -> None:
    nodes, job = start_network(INITIAL), create_bfloat16_job(MasterStateSgd)
    recorder, others = RecordingClient(nodes[0].api_url, nodes[0].api_token), start_round(nodes[1:], 1)
    with job.open_lab(recorder, steps_per_round=7, close_timeout=0):
        job.run_steps(7)  # The load of model 1 finds master weights.
        others.result()
        start = flatten_weights(job.model)
        job.run_steps(1)
        job.optimizer.state.clear()
        job.run_steps(later_step_count)
        expected = start - (flatten_masters(job) if later_step_count else flatten_weights(job.model))
    torch.testing.assert_close(flatten_weights(recorder.updates[2]), expected, rtol=0, atol=1e-7)


@pytest.mark.parametrize("is_declared", [False, True])
def test_edit_changes_only_its_elements_of_master_weights(client: jinhollow.Client, is_declared: bool) -> None:
    job = create_bfloat16_job(MasterWrapperSgd)
    lab = job.open_lab(client, master_weights=job.optimizer.get_master if is_declared else None)
    assert torch.equal(flatten_masters(job), flatten_weights(INITIAL))
    job.run_steps(3)
    expected = flatten_masters(job)
    with lab.edit_weights():
        job.model[0].bias[0] = expected[0] = 2
    lab.abort()
    assert torch.equal(flatten_masters(job), expected)


def test_edit_keeps_other_elements_of_declared_average(client: jinhollow.Client) -> None:
    job = Job(0, ScheduleFreeAdam)
    lab = job.open_lab(client, master_weights=lambda parameter: job.optimizer.state.get(parameter, {}).get("average"))
    job.run_steps(3)
    expected = (average := job.optimizer.state[job.model[0].bias]["average"]).clone()
    with lab.edit_weights():
        job.model[0].bias[0] = expected[0] = 2
    lab.abort()
    assert torch.equal(average, expected)


@pytest.mark.parametrize("is_loaded_late", [False, True])
@pytest.mark.parametrize("scale", [1.1, -3])
def test_master_weights_of_checkpoint_are_replaced(
    client: jinhollow.Client, scale: float, is_loaded_late: bool
) -> None:
    earlier, job = Job(0, MasterStateSgd), Job(0, MasterStateSgd)
    for parameter, uninitialized in zip(earlier.model.parameters(), job.model.parameters(), strict=True):
        parameter.data.mul_(scale)
        uninitialized.data.normal_()
    earlier.run_steps(1)
    state = copy.deepcopy(earlier.optimizer.state_dict())
    lab = job.open_lab(client) if is_loaded_late else None
    job.optimizer.load_state_dict(state)
    lab = lab or job.open_lab(client)
    job.run_steps(2)
    lab.abort()
    assert 0 < (flatten_weights(job.model) - flatten_weights(INITIAL)).abs().max() < 0.001
    assert lab.dropped_step_count == (scale < 0)


def train_unequal_ranks(is_marked: bool) -> None:
    distributed.init_process_group("gloo")
    job = Job(distributed.get_rank())
    for parameter in job.model[:4].parameters():
        parameter.register_post_accumulate_grad_hook(lambda tensor: distributed.all_reduce(tensor.grad))
    if is_marked:
        job.model[4].bias.allreduce, job.model[4].bias.group_name = False, "ep_size_2"
    expected = "is another expert on each rank" if is_marked else "has the same name and shape on several ranks"
    with pytest.raises(jinhollow.UnsupportedError, match=rf"'4\.bias' {expected}"):
        jinhollow.Lab(job.model, job.optimizer, steps_per_round=1)
        job.run_steps(not is_marked)


@pytest.mark.parametrize("is_marked", [False, True])
def test_experts_under_one_name_are_refused(start_network: StartNetwork, tmp_path: Path, is_marked: bool) -> None:
    node = start_network(INITIAL)[0]
    with start_ranks(node, tmp_path, 2, train_unequal_ranks, is_marked) as wait_for_ranks:
        wait_for_ranks()
    assert not node.create_client().get_status().published


def train_experts_behind_zero_head() -> None:
    distributed.init_process_group("gloo")
    job = Job(distributed.get_rank())
    for parameter in job.model[2:].parameters():
        parameter.register_post_accumulate_grad_hook(lambda tensor: distributed.all_reduce(tensor.grad))
    lab = jinhollow.Lab(job.model, job.optimizer, steps_per_round=5)
    job.run_steps(1)  # It moves only the head.
    with pytest.raises(jinhollow.UnsupportedError, match=r"'0\.(weight|bias)' has the same name and shape"):
        job.run_steps(4)
    lab.close()


def test_experts_that_move_after_first_step_are_refused(start_network: StartNetwork, tmp_path: Path) -> None:
    initial = copy.deepcopy(INITIAL)
    torch.nn.init.zeros_(initial[4].weight)
    node = start_network(initial)[0]
    with start_ranks(node, tmp_path, 2, train_experts_behind_zero_head) as wait_for_ranks:
        wait_for_ranks()
    assert not node.create_client().get_status().published


def train_experts_that_differ_in_one_step() -> None:
    distributed.init_process_group("gloo")
    job = Job(0, torch.optim.SGD)
    lab = jinhollow.Lab(job.model, job.optimizer, steps_per_round=20)
    with pytest.raises(jinhollow.UnsupportedError, match=r"'0\.bias' has the same name and shape"):
        for gradient in [0, 1 - 2 * distributed.get_rank(), *[1] * 18]:
            job.model[4].bias.grad, job.model[0].bias.grad = torch.ones(32), torch.full([64], float(gradient))
            job.optimizer.step()
    lab.abort()


def test_experts_that_move_alike_over_round_are_refused(start_network: StartNetwork, tmp_path: Path) -> None:
    nodes = start_network(INITIAL)
    start_round(nodes[1:], 1).result(TIMEOUT_SECONDS)
    with start_ranks(nodes[0], tmp_path, 2, train_experts_that_differ_in_one_step) as wait_for_ranks:
        wait_for_ranks()
    assert not nodes[0].create_client().get_status().published


def train_with_local_sgd(has_hook: bool) -> torch.Tensor:
    """Return the weights from before close(), two steps after an averaging."""
    distributed.init_process_group("gloo")
    job, averager = Job(distributed.get_rank()), PeriodicModelAverager(period=4)
    if has_hook:
        job.model = torch.nn.parallel.DistributedDataParallel(job.model)
        state = post_localSGD_hook.PostLocalSGDState(None, distributed.new_subgroups(1)[0], start_localSGD_iter=0)
        job.model.register_comm_hook(state, post_localSGD_hook.post_localSGD_hook)
    else:
        job.optimizer = PostLocalSGDOptimizer(job.optimizer, averager)
    with job.open_lab(None) as lab:
        for _ in range(3):
            job.run_steps(1)
            with lab.edit_weights():
                if has_hook:
                    averager.average_parameters(job.model.parameters())
        return flatten_weights(job.model)


@pytest.mark.parametrize("has_hook", [False, True])
def test_local_sgd_publishes_between_averagings(start_network: StartNetwork, tmp_path: Path, has_hook: bool) -> None:
    nodes = start_network(INITIAL)
    start_round(nodes[1:], 1).result(TIMEOUT_SECONDS)
    with start_ranks(nodes[0], tmp_path, 2, train_with_local_sgd, has_hook) as wait_for_ranks:
        assert not torch.equal(*wait_for_ranks())
    assert nodes[0].create_client().get_contributions(1)[0]["steps"] == 3
