"""The update that follows SIGTERM has whole iterations on every rank, whatever the loop does at the signal."""

import copy
import os
import signal
import sys
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from ranks import start_ranks
from regression import INITIAL
from support import TIMEOUT_SECONDS, StartNetwork
from torch import distributed, nn
from torch.distributed import fsdp

import jinhollow

LEARNING_RATE = 2**-6
RunJob = Callable[..., list[Any]]


class CountingClient(jinhollow.Client):
    """Records the numbers of steps that the values of the updates have, if every gradient is 1."""

    def __init__(self) -> None:
        super().__init__()
        self.step_counts: set[int] = set()

    def publish_update(self, round_number: int, update: Iterable[Any]) -> Any:
        data = b"".join(map(bytes, update))
        payload_hash = super().publish_update(round_number, data)
        for values in safetensors.torch.load(data).values():
            self.step_counts |= set((values.float() / LEARNING_RATE).round().int().flatten().tolist())
        return payload_hash


def run_steps(model: nn.Module, optimizers: list[torch.optim.SGD], step_count: int) -> None:
    for _ in range(step_count):
        for parameter in model.parameters():
            parameter.grad = torch.ones_like(parameter)
        for optimizer in optimizers:
            optimizer.step()


def create_optimizers(*modules: nn.Module) -> list[torch.optim.SGD]:
    return [torch.optim.SGD(module.parameters(), lr=LEARNING_RATE) for module in modules]


@pytest.fixture
def run_job(start_network: StartNetwork, tmp_path: Path) -> RunJob:
    def run_ranks(rank_count: int, function: Callable[..., Any], *arguments: object) -> list[Any]:
        node = start_network(INITIAL, round_seconds=3600)[0]
        with start_ranks(node, tmp_path, rank_count, function, *arguments) as wait_for_ranks:
            return wait_for_ranks()

    return run_ranks


def close_while_other_rank_steps() -> set[int]:
    distributed.init_process_group("gloo")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    model, client = copy.deepcopy(INITIAL), CountingClient() if distributed.get_rank() == 0 else None
    fsdp.fully_shard(model, mesh=distributed.init_device_mesh("cpu", (2,)))
    optimizers = create_optimizers(model)
    with pytest.raises(SystemExit), closing(jinhollow.Lab(model, optimizers, client=client)):
        run_steps(model, optimizers, 3)
        if client:
            time.sleep(0.5)  # Rank 1 reaches the barrier of its next step.
            signal.raise_signal(signal.SIGTERM)
        run_steps(model, optimizers, 1)
    return client.step_counts if client else set()


def test_close_does_not_admit_step_of_other_rank(run_job: RunJob) -> None:
    assert run_job(2, close_while_other_rank_steps)[0] == {3}


def terminate_between_optimizers(has_handler: bool) -> set[int]:
    if has_handler:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    model, client = copy.deepcopy(INITIAL), CountingClient()
    optimizers = create_optimizers(model[:1], model[1:])
    with pytest.raises(SystemExit), jinhollow.Lab(model, optimizers, client=client):
        run_steps(model, optimizers, 3)
        optimizers[0].step()
        signal.raise_signal(signal.SIGTERM)
        time.sleep(0.5)  # The publisher requests the lock.
        optimizers[1].step(lambda: time.sleep(0.1))
    return client.step_counts


@pytest.mark.parametrize("has_handler", [False, True])
def test_update_has_steps_of_all_optimizers(run_job: RunJob, has_handler: bool) -> None:
    assert run_job(1, terminate_between_optimizers, has_handler) == [{4}]


def terminate_with_swapped_weights() -> set[int]:
    model, client = copy.deepcopy(INITIAL), CountingClient()
    optimizers = create_optimizers(model)
    with pytest.raises(SystemExit), jinhollow.Lab(model, optimizers, client=client):
        run_steps(model, optimizers, 3)
        trained_state = copy.deepcopy(model.state_dict())
        model.load_state_dict(INITIAL.state_dict())
        try:
            signal.raise_signal(signal.SIGTERM)
            time.sleep(30)
        finally:
            model.load_state_dict(trained_state)
    return client.step_counts


def test_validation_of_average_is_interrupted_before_publication(run_job: RunJob) -> None:
    assert run_job(1, terminate_with_swapped_weights) == [{3}]


def restore_weights_without_finally(step_seconds: float) -> set[int]:
    """The validation of 1 s outlasts the time after which other code is interrupted."""
    jinhollow.termination._INTERRUPT_SECONDS, jinhollow.publisher._STEP_SECONDS = 0.1, step_seconds
    model, client = copy.deepcopy(INITIAL), CountingClient()
    optimizers = create_optimizers(model)
    with pytest.raises(SystemExit), jinhollow.Lab(model, optimizers, client=client):
        run_steps(model, optimizers, 3)
        trained_state = copy.deepcopy(model.state_dict())
        model.load_state_dict(INITIAL.state_dict())
        signal.raise_signal(signal.SIGTERM)
        time.sleep(1 if step_seconds > 1 else TIMEOUT_SECONDS / 3)
        model.load_state_dict(trained_state)
        time.sleep(TIMEOUT_SECONDS / 3)
    return client.step_counts


LONG_SWAP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/bug-sigterm-in-long-swap-without-finally.md"
)


@pytest.mark.parametrize("step_seconds", [TIMEOUT_SECONDS / 3, pytest.param(0.1, marks=LONG_SWAP)])
def test_validation_of_average_may_end_before_publication(run_job: RunJob, step_seconds: float) -> None:
    assert run_job(1, restore_weights_without_finally, step_seconds) == [{3}]


def terminate_with_chained_handler(activity: str) -> tuple[bool, set[int]]:
    """Return whether SystemExit was raised, and the published step counts."""
    jinhollow.termination._INTERRUPT_SECONDS = jinhollow.termination._CHAINED_SECONDS = 0
    model, client = copy.deepcopy(INITIAL), CountingClient()
    optimizers = create_optimizers(model)

    def handle_signal(number: int, frame: Any) -> None:
        if activity == "unchained steps":
            return
        if callable(previous_handler):
            previous_handler(number, frame)
        elif activity != "checkpoint":
            sys.exit()

    with suppress(SystemExit):
        with jinhollow.Lab(model, optimizers, client=client):
            previous_handler = signal.signal(signal.SIGTERM, handle_signal)
            run_steps(model, optimizers, 2)
            with optimizers[0].register_step_pre_hook(lambda *_: signal.raise_signal(signal.SIGTERM)):
                run_steps(model, optimizers, 1)
            run_steps(model, optimizers, 2 * activity.endswith("steps"))
            time.sleep(1)
        return False, client.step_counts
    return True, client.step_counts


NO_STEPS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/bug-chained-handler-never-exits.md"
)


@pytest.mark.parametrize(
    ("activity", "must_exit"),
    [("steps", True), ("unchained steps", False), ("checkpoint", False), pytest.param("idle", True, marks=NO_STEPS)],
)
def test_handler_that_calls_previous_one_ends_process(run_job: RunJob, activity: str, must_exit: bool) -> None:
    assert run_job(1, terminate_with_chained_handler, activity) == [(must_exit, {3})]


def publish_slow_snapshot() -> set[int]:
    distributed.init_process_group("gloo")
    signal.signal(signal.SIGTERM, lambda *_: None)
    model = nn.parallel.DistributedDataParallel(copy.deepcopy(INITIAL))
    optimizers, client = create_optimizers(model), CountingClient() if distributed.get_rank() == 0 else None
    lab = jinhollow.Lab(model, optimizers, client=client)
    run_steps(model, optimizers, 3)
    distributed.barrier()
    if client:
        read_snapshot = lab._exchange.read_snapshot
        lab._exchange.read_snapshot = lambda *arguments: time.sleep(4) or read_snapshot(*arguments)
        signal.raise_signal(signal.SIGTERM)
        lab.abort()
    distributed.barrier()
    lab.abort()
    return client.step_counts if client else set()


def test_rank_0_publishes_after_replica_has_timed_out(run_job: RunJob) -> None:
    assert run_job(2, publish_slow_snapshot)[0] == {3}


def record_switch_intervals() -> list[float]:
    signal.signal(signal.SIGTERM, lambda *_: None)
    model, client, intervals = copy.deepcopy(INITIAL), CountingClient(), [sys.getswitchinterval()]
    optimizers, publish_update = create_optimizers(model), client.publish_update
    client.publish_update = lambda *arguments: intervals.append(sys.getswitchinterval()) or publish_update(*arguments)
    lab = jinhollow.Lab(model, optimizers, client=client)
    run_steps(model, optimizers, 3)
    signal.raise_signal(signal.SIGTERM)
    lab.abort()
    return [*intervals, sys.getswitchinterval()]


def test_publication_shortens_switch_interval(run_job: RunJob) -> None:
    ((initial_seconds, upload_seconds, *_, final_seconds),) = run_job(1, record_switch_intervals)
    assert upload_seconds < initial_seconds / 10 and final_seconds == pytest.approx(initial_seconds, rel=0.01)


def close_without_sigterm() -> int:
    distributed.init_process_group("gloo")
    signal.signal(signal.SIGINT, signal.default_int_handler)
    model, process_ids = nn.parallel.DistributedDataParallel(copy.deepcopy(INITIAL)), [0, 0]
    distributed.all_gather_object(process_ids, os.getpid())
    optimizers, step_calls = create_optimizers(model), []
    lab = jinhollow.Lab(model, optimizers)
    optimizers[0].register_step_pre_hook(lambda *_: step_calls.append(True))  # It follows the Lab's barrier.
    run_steps(model, optimizers, 3)
    if distributed.get_rank() == 0:
        assert not lab.close()
        os.kill(process_ids[1], signal.SIGINT)
    else:
        with suppress(KeyboardInterrupt), lab:
            run_steps(model, optimizers, 1)
    distributed.barrier()
    return len(step_calls)


def test_close_without_sigterm_admits_no_step(run_job: RunJob) -> None:
    assert run_job(2, close_without_sigterm) == [3, 3]
