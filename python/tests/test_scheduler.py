"""RoundScheduler gives every lab the learning rate of the certified progress."""

from pathlib import Path
from typing import Any

import accelerate
import lightning
import pytest
import torch
import transformers
from ranks import start_ranks
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork
from test_end_states import approve_change, start_round, wait_until_agreed
from test_frameworks import TrainerModule
from torch.distributed import checkpoint
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict, set_optimizer_state_dict

import jinhollow.huggingface
import jinhollow.lightning
from jinhollow import RoundScheduler


def record_rates(optimizer: torch.optim.Optimizer) -> tuple[RoundScheduler, list[float]]:
    """Return a scheduler that halves the rate with each outer step, and the factors of the optimizer's steps."""
    scheduler, factors = RoundScheduler(optimizer, lambda step_count: 0.5**step_count), []
    optimizer.register_step_pre_hook(lambda *_: factors.append(optimizer.param_groups[0]["lr"] / 0.003))
    return scheduler, factors


@pytest.mark.quick
def test_scheduler_needs_lab_and_overrides_checkpoint() -> None:
    job = Job()
    checkpoint, (scheduler, factors) = job.optimizer.state_dict(), record_rates(job.optimizer)
    with pytest.raises(ValueError, match="pass it to Lab"):
        job.run_steps(1)
    scheduler.set_progress(2)
    job.optimizer.load_state_dict(checkpoint)
    scheduler.load_state_dict({"last_epoch": 7})
    job.run_steps(1)
    assert factors == [0.25] and scheduler.get_last_lr() == [0.003 / 4]


@pytest.mark.quick
def test_added_parameter_group_follows_schedule() -> None:
    scheduler, _ = record_rates(optimizer := Job().optimizer)
    optimizer.add_param_group({"params": [torch.nn.Parameter(torch.ones(1))], "lr": 1})
    for step_count in (1, 2):
        scheduler.set_progress(step_count)
    assert scheduler.get_last_lr() == [0.003 / 4, 1 / 4]


def train_with_accelerate() -> float:
    job, accelerator = Job(), accelerate.Accelerator(cpu=True)
    job.model, job.optimizer = accelerator.prepare(job.model, job.optimizer)
    scheduler = accelerator.prepare(RoundScheduler(job.optimizer, lambda step_count: 0.5**step_count))
    with job.open_lab(None, steps_per_round=2, scheduler=scheduler):
        job.run_steps(2)
    return job.optimizer.param_groups[0]["lr"]


def test_optimizer_and_scheduler_may_be_prepared_by_accelerate(start_network: StartNetwork, tmp_path: Path) -> None:
    nodes = start_network(INITIAL)
    start_round(nodes[:3], 1)
    with start_ranks(nodes[3], tmp_path, 1, train_with_accelerate) as wait_for_ranks:
        assert wait_for_ranks() == [0.003 / 2]


@pytest.mark.parametrize("fragment_count", [1, 3])
def test_late_lab_follows_steps_and_rollback(start_network: StartNetwork, binary: Path) -> None:
    nodes, job = start_network(INITIAL), Job()
    for round_number in (1, 2):
        start_round(nodes, round_number).result(TIMEOUT_SECONDS)
        for node in nodes:
            node.create_client().get_status(round_number + 1, TIMEOUT_SECONDS)
    scheduler, factors = record_rates(job.optimizer)
    lab = job.open_lab(nodes[3].create_client(), steps_per_round=2, scheduler=scheduler)
    approve_change(binary, nodes[:3], "model", "rollback", "1")
    wait_until_agreed(nodes)
    start_round(nodes[:3], 3)
    job.run_steps(3)
    lab.abort()
    assert factors == [0.25, 0.25, 0.5]
    assert [nodes[0].create_client().get_model_step_count(number) for number in range(3)] == [0, 1, 2]
    assert [nodes[3].create_client().get_rollbacks(number) for number in (2, 3)] == [{}, {3: 1}]


def train_after_first_round(stack: str) -> list[float]:
    module, items = TrainerModule(), [{"item": item} for item in range(80)]
    scheduler, factors = record_rates(optimizer := module.configure_optimizers())
    options: dict[str, Any] = {"steps_per_round": 2, "close_timeout": 0}
    if stack == "trainer":
        arguments = transformers.TrainingArguments("checkpoints", max_steps=3, use_cpu=True)
        callbacks = [jinhollow.huggingface.LabCallback(**options)]
        transformers.Trainer(
            module, arguments, train_dataset=items, callbacks=callbacks, optimizers=(optimizer, scheduler)
        ).train()
    else:
        module.configure_optimizers = lambda: ([optimizer], [scheduler])
        callbacks = [jinhollow.lightning.LabCallback(**options)]
        trainer = lightning.Trainer(accelerator="cpu", max_steps=3, limit_val_batches=0, callbacks=callbacks)
        trainer.fit(module, torch.utils.data.DataLoader(items))
    return factors


@pytest.mark.parametrize("stack", ["trainer", "lightning"])
@pytest.mark.parametrize("fragment_count", [3])
def test_callback_finds_scheduler(start_network: StartNetwork, tmp_path: Path, stack: str) -> None:
    nodes = start_network(INITIAL)
    start_round(nodes, 1).result(TIMEOUT_SECONDS)
    for node in nodes:
        node.create_client().get_status(2, TIMEOUT_SECONDS)
    start_round(nodes[:3], 2)
    with start_ranks(nodes[3], tmp_path, 1, train_after_first_round, stack) as wait_for_ranks:
        assert wait_for_ranks() == [[0.5, 0.5, 0.25]]


@pytest.mark.quick
@pytest.mark.parametrize("is_created_first", [False, True])
def test_distributed_checkpoint_keeps_initial_rate(tmp_path: Path, is_created_first: bool) -> None:
    earlier, job = Job(), Job()
    RoundScheduler(earlier.optimizer, lambda _: 0.25).set_progress(1)
    earlier.run_steps(1)
    checkpoint.save(get_optimizer_state_dict(earlier.model, earlier.optimizer), checkpoint_id=tmp_path, no_dist=True)
    scheduler = RoundScheduler(job.optimizer, lambda _: 0.5) if is_created_first else None
    checkpoint.load(state := get_optimizer_state_dict(job.model, job.optimizer), checkpoint_id=tmp_path, no_dist=True)
    set_optimizer_state_dict(job.model, job.optimizer, state)
    (scheduler or RoundScheduler(job.optimizer, lambda _: 0.5)).set_progress(2)
    assert [one.optimizer.param_groups[0]["lr"] for one in (earlier, job)] == [0.003 / 4, 0.003 / 2]


@pytest.mark.quick
@pytest.mark.xfail(strict=True, reason="journal/bugs/bug-state-dict-has-initial-rate.md")
def test_state_dict_has_present_rate() -> None:
    optimizer = Job().optimizer
    RoundScheduler(optimizer, lambda _: 0.25).set_progress(1)
    assert optimizer.state_dict()["param_groups"][0]["lr"] == 0.003 / 4
