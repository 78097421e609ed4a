"""On SIGTERM a job publishes what it has and stops within 10 s, and the program's handler stays in place."""

import asyncio
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import lightning
import pytest
import torch
import transformers
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from pretrained import create_language_model
from ranks import start_ranks
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork, start_thread
from test_end_states import start_round
from test_frameworks import RegressionModule
from test_lifecycle import wait_until
from torch import distributed, nn
from torch.distributed import fsdp

import jinhollow.huggingface
import jinhollow.lightning
from jinhollow.termination import EXIT_CODE, watcher

MAX_SECONDS = 10

SCRIPT = """
import gc, os, signal, sys, time, torch
from regression import Job

job, is_stopping = Job(), False
gc.freeze()  # The time limit is the client's, and not that of the interpreter's last collections.
# The imports take longer than a case, so each is a fork. Unlike one of multiprocessing, it runs the atexit handlers.
while True:
    mode, os.environ["JINHOLLOW_API_URL"], os.environ["JINHOLLOW_API_TOKEN"] = input().split()
    if not os.fork():
        break
    print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
def handle_signal(*_):
    global is_stopping
    is_stopping = True
    if mode == "exit":
        sys.exit(0)
if mode in ("exit", "flag", "ignored_flag"):
    signal.signal(signal.SIGTERM, handle_signal)
lab = job.open_lab(None, steps_per_round=5 if mode.startswith("waiting") else None)
if mode == "waiting_with_later_flag":
    signal.signal(signal.SIGTERM, handle_signal)
job.run_steps(4)
print(os.getpid(), flush=True)
if mode == "long_gap":
    time.sleep(1000)
if mode == "blocked":  # Like a collective operation, this call releases the interpreter lock and never returns.
    torch.futures.Future().wait()
while not is_stopping and mode != "closing":
    job.run_steps(1)
    time.sleep(0.01)
if mode == "ignored_flag":  # The client neither ends the process nor loses these steps silently.
    time.sleep(4.5)
    job.run_steps(3)
    assert lab.dropped_step_count >= 2 and not lab.close()
assert mode == "closing" or signal.getsignal(signal.SIGTERM) is handle_signal
lab.close()
"""


EXIT_CODES = dict.fromkeys(("default", "waiting", "closing", "long_gap", "blocked"), EXIT_CODE)
EXIT_CODES |= dict.fromkeys(("exit", "flag", "waiting_with_later_flag", "ignored_flag"), 0)


def test_plain_loop_publishes_and_exits(start_network: StartNetwork) -> None:
    # The last lab keeps round 1 open while the jobs run one after another.
    nodes = start_network(INITIAL, lab_count=len(EXIT_CODES) + 1, round_seconds=3600)
    options = {"cwd": Path(__file__).parent, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "process_group": 0}
    with subprocess.Popen([sys.executable, "-c", SCRIPT], text=True, **options) as process, ExitStack() as stack:
        stack.callback(os.killpg, process.pid, signal.SIGKILL)
        for node, (mode, exit_code) in zip(nodes, EXIT_CODES.items(), strict=False):
            print(mode, node.api_url, node.api_token, file=process.stdin, flush=True)
            job_id = int(start_thread(process.stdout.readline).result(TIMEOUT_SECONDS))
            time.sleep(1)
            assert os.getpgid(job_id) == process.pid
            os.kill(job_id, signal.SIGTERM)
            start_time, ending = time.monotonic(), start_thread(process.stdout.readline)
            assert (mode, int(ending.result(MAX_SECONDS))) == (mode, exit_code)
            print(f"{mode}: exited after {time.monotonic() - start_time:.1f} s")
            status = node.create_client().get_status()
            assert (mode, status.round, status.published) == (mode, 1, True)


def create_job(stack: str) -> Job:
    job = Job(distributed.get_rank())
    if stack == "fsdp":
        fsdp.fully_shard(job.model, mesh=distributed.init_device_mesh("cpu", (2,)))
        job.optimizer = torch.optim.Adam(job.model.parameters())
    else:
        job.model = nn.parallel.DistributedDataParallel(job.model)
    return job


def run_plain_loop(stack: str, start_timer: Callable[..., None], options: dict[str, Any]) -> None:
    distributed.init_process_group("gloo")
    with (job := create_job(stack)).open_lab(None, **options):
        start_timer()
        job.run_steps(10**6)


def run_trainer(stack: str, start_timer: Callable[..., None], options: dict[str, Any]) -> None:
    arguments = transformers.TrainingArguments(
        "checkpoints", max_steps=10**6, use_cpu=True, enable_jit_checkpoint=stack == "trainer with checkpoint"
    )
    dataset = [{"input_ids": row, "labels": row} for row in torch.randint(256, (64, 8))]
    timer = transformers.TrainerCallback()
    timer.on_step_end = start_timer
    callbacks = [jinhollow.huggingface.LabCallback(**options), timer]
    trainer = transformers.Trainer(create_language_model(), arguments, train_dataset=dataset, callbacks=callbacks)
    try:
        trainer.train()
    finally:
        assert any(Path("checkpoints").glob("checkpoint-*/model.safetensors")) == arguments.enable_jit_checkpoint


def run_lightning(_: str, start_timer: Callable[..., None], options: dict[str, Any]) -> None:
    lightning.Trainer(
        accelerator="cpu",
        devices=int(os.environ["WORLD_SIZE"]),
        plugins=[TorchElasticEnvironment()],
        max_epochs=1,
        limit_val_batches=0,
        callbacks=[
            jinhollow.lightning.LabCallback(**options),
            lightning.pytorch.callbacks.LambdaCallback(on_train_batch_end=start_timer),
        ],
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
    ).fit(RegressionModule(), torch.utils.data.DataLoader(range(10**6)))


def measure_termination(stack: str, signalled_ranks: tuple[int, ...], options: dict[str, Any]) -> tuple[str, float]:
    """Return how the training ends, and the time from 2 s after its start, when it gets SIGTERM."""
    signal_times: list[float] = []

    def start_timer(*_: object, **__: object) -> None:
        if not signal_times:
            signal_times.append(time.monotonic() + 2)
            if int(os.environ["RANK"]) in signalled_ranks:
                threading.Timer(2, os.kill, (os.getpid(), signal.SIGTERM)).start()

    run_job = {"trainer": run_trainer, "lightning": run_lightning}.get(stack.split()[0], run_plain_loop)
    try:
        run_job(stack, start_timer, options)
    except SystemExit:
        return "exit", time.monotonic() - signal_times[0]
    return "return", time.monotonic() - signal_times[0]


@pytest.mark.parametrize(
    ("stack", "rank_count", "signalled_ranks"),
    [
        ("ddp", 2, (1,)),
        ("fsdp", 2, (0, 1)),
        ("trainer", 2, (0, 1)),
        ("trainer with checkpoint", 1, (0,)),
        ("lightning", 1, (0,)),
        ("lightning", 2, (0, 1)),
    ],
)
@pytest.mark.parametrize("fragment_count", [3])
def test_job_publishes_and_stops_in_training_and_in_wait(
    start_network: StartNetwork, tmp_path: Path, stack: str, rank_count: int, signalled_ranks: tuple[int, ...]
) -> None:
    nodes = start_network(create_language_model() if stack.startswith("trainer") else INITIAL, round_seconds=3600)
    for node, (name, options) in zip(nodes, [("training", {}), ("waiting", {"steps_per_round": 3})], strict=False):
        (directory := tmp_path / name).mkdir()  # The ranks of a job share it, so none may remove a file.
        with start_ranks(node, directory, rank_count, measure_termination, stack, signalled_ranks, options) as wait:
            endings, seconds = zip(*wait(), strict=True)
        assert set(endings) == {"exit"} or stack == "trainer with checkpoint"  # The Trainer's handler ends train().
        assert max(seconds) < MAX_SECONDS and node.create_client().get_status().published


def terminate_long_evaluation() -> float:
    signal_times: list[float] = []

    def evaluate_model(_: nn.Module, round_number: int) -> None:
        if round_number:
            signal_times.append(time.monotonic())
            signal.raise_signal(signal.SIGTERM)
            time.sleep(2 * MAX_SECONDS)

    with pytest.raises(SystemExit):
        run_lightning("", lambda *_: None, {"steps_per_round": 3, "evaluate": evaluate_model})
    return time.monotonic() - signal_times[0]


def test_lightning_stops_inside_long_evaluation(start_network: StartNetwork, tmp_path: Path) -> None:
    nodes = start_network(INITIAL)
    start_round(nodes[:3], 1)
    with start_ranks(nodes[3], tmp_path, 1, terminate_long_evaluation) as wait_for_ranks:
        assert wait_for_ranks()[0] < MAX_SECONDS


def set_flag_in_long_evaluation() -> tuple[float, bool]:
    job, signal_times = Job(), []
    signal.signal(signal.SIGTERM, lambda *_: signal_times.append(time.monotonic()))

    def evaluate_model(_: nn.Module, round_number: int) -> None:
        if round_number:
            signal.raise_signal(signal.SIGTERM)
            time.sleep(2 * MAX_SECONDS)

    with job.open_lab(None, steps_per_round=5, overlap=True, evaluate=evaluate_model) as lab:
        while not signal_times:
            job.run_steps(1)
    (signal_time,) = signal_times
    return time.monotonic() - signal_time, lab.published_round == 2


def test_handler_that_sets_flag_does_not_wait_for_evaluation(start_network: StartNetwork, tmp_path: Path) -> None:
    nodes = start_network(INITIAL)
    start_round(nodes[:3], 1)
    with start_ranks(nodes[3], tmp_path, 1, set_flag_in_long_evaluation) as wait_for_ranks:
        ((seconds, has_published),) = wait_for_ranks()
    assert seconds < MAX_SECONDS and has_published and nodes[3].create_client().get_status().published


def exit_in_different_steps(stack: str) -> None:
    distributed.init_process_group("gloo")
    job = create_job(stack)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with pytest.raises(SystemExit), job.open_lab(None):
        job.run_steps(3)
        if distributed.get_rank() == 0:
            job.optimizer.register_step_pre_hook(lambda *_: signal.raise_signal(signal.SIGTERM))
            job.optimizer.step()
        signal.raise_signal(signal.SIGTERM)


@pytest.mark.parametrize("stack", ["ddp", "fsdp"])
def test_job_publishes_if_handler_raises_in_different_steps(
    start_network: StartNetwork, tmp_path: Path, stack: str
) -> None:
    node = start_network(INITIAL)[0]
    with start_ranks(node, tmp_path, 2, exit_in_different_steps, stack) as wait_for_ranks:
        wait_for_ranks()
    assert node.create_client().get_status().published


def publish_beside_frozen_replica() -> None:
    distributed.init_process_group("gloo")
    job, process_ids = create_job("ddp"), [0, 0]
    distributed.all_gather_object(process_ids, os.getpid())
    signal.signal(signal.SIGTERM, lambda *_: None)
    lab = job.open_lab(None)
    job.run_steps(3)
    distributed.barrier()
    if distributed.get_rank() == 0:
        os.kill(process_ids[1], signal.SIGSTOP)
        try:
            signal.raise_signal(signal.SIGTERM)
            wait_until(lambda: jinhollow.Client().get_status().published)
        finally:
            os.kill(process_ids[1], signal.SIGCONT)
    distributed.barrier()
    lab.abort()


def test_rank_0_publishes_without_frozen_replica(start_network: StartNetwork, tmp_path: Path) -> None:
    node = start_network(INITIAL)[0]
    with start_ranks(node, tmp_path, 2, publish_beside_frozen_replica) as wait_for_ranks:
        wait_for_ranks()
    assert node.create_client().get_status().published


@pytest.fixture
def owner() -> Iterator[object]:
    watcher._remove_hooks()  # An earlier test may have left a Lab open.
    yield (owner := lambda: None)
    watcher.acknowledge_signal()
    watcher.remove_owner(owner)
    assert signal.getsignal(signal.SIGTERM) == signal.SIG_DFL and signal.set_wakeup_fd(-1) == -1


@pytest.mark.quick
def test_forked_worker_dies_of_its_own_signal(owner: object) -> None:
    watcher.add_owner(owner)
    worker = multiprocessing.get_context("fork").Process(target=signal.raise_signal, args=(signal.SIGTERM,))
    worker.start()
    worker.join(TIMEOUT_SECONDS)
    assert worker.exitcode == -signal.SIGTERM and not watcher.poll_signal()


def test_exit_prints_no_leak_report() -> None:
    script = (
        "import jinhollow.termination, regression; regression.Job().run_steps(1); jinhollow.termination.exit_process()"
    )
    options = {"cwd": Path(__file__).parent, "capture_output": True, "text": True, "timeout": TIMEOUT_SECONDS}
    process = subprocess.run([sys.executable, "-c", script], check=False, **options)
    assert process.returncode == EXIT_CODE and "leak" not in process.stderr


FORK_SCRIPT = """
import os, signal, sys
# This hook precedes the client's.
os.register_at_fork(after_in_child=lambda: signal.raise_signal(signal.SIGTERM))
from jinhollow.termination import watcher

watcher.add_owner(lambda: None)
if not os.fork():
    os._exit(0)
print(os.waitstatus_to_exitcode(os.wait()[1]), watcher.poll_signal(), signal.pthread_sigmask(signal.SIG_BLOCK, []))
"""


def test_signal_to_starting_worker_does_not_reach_parent() -> None:
    output = subprocess.check_output([sys.executable, "-c", FORK_SCRIPT], text=True, timeout=TIMEOUT_SECONDS)
    assert output == f"{-signal.SIGTERM} False set()\n"


@pytest.mark.quick
def test_event_loop_keeps_its_handler(owner: object) -> None:
    async def receive_signal() -> None:
        received = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, received.set)
        watcher.add_owner(owner)
        signal.raise_signal(signal.SIGTERM)
        assert watcher.poll_signal()
        watcher.remove_owner(owner)
        await asyncio.wait_for(received.wait(), TIMEOUT_SECONDS)

    asyncio.run(receive_signal())
