"""The job that preemption.py stops. Every step lowers every weight by LEARNING_RATE, so an update shows its steps.

As a program, it reads a list of environments per line, and forks a rank for each, because the imports take longer than
a job. Unlike a fork of multiprocessing, a rank exits through the interpreter's finalization.
"""

import asyncio
import gc
import importlib.util
import json
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unittest import mock

import lightning
import safetensors.torch
import torch
import transformers.trainer
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from masters import MasterStateSgd
from torch import distributed, nn
from torch.distributed import fsdp

import jinhollow.huggingface
import jinhollow.lightning

LEARNING_RATE = 2.0**-10


@dataclass(frozen=True)
class Case:
    stack: str = "plain"
    """Or "trainer", "lightning", "fsdp", or "deepspeed" and a stage. The first three use DDP with several ranks."""
    rank_count: int = 1
    handler: str = "none"
    """Or "flag", after which the loop ends and saves a checkpoint, or "exit"."""
    signalled_rank: int | None = None
    """None signals the process group of each rank, as torchrun does."""
    signal_delay: float | None = None
    """The seconds from the first step to the signal. None sends it once the stall has begun."""
    stall_phase: str = "none"
    """Or "forward", "backward", "between", "evaluate" or "optimizer". All but the last last until the publication."""
    stall_step: int = 4
    stall_rank: int | None = None
    is_stall_native: bool = False
    has_workers: bool = False
    has_event_loop: bool = False
    has_rounds: bool = False
    """Whether the job publishes every few steps, and evaluates."""
    fragment_count: int = 1
    has_master_weights: bool = False


class Model(lightning.LightningModule):
    def __init__(self, enter_phase: Callable[[str], None] = lambda _: None) -> None:
        super().__init__()
        self.layers, self._enter_phase = nn.ModuleList(nn.Linear(16, 16) for _ in range(3)), enter_phase
        for layer in self.layers:
            layer.forward = lambda inputs, layer=layer: inputs + layer.weight.sum() + layer.bias.sum()

    def forward(self, input_ids: object = None) -> dict[str, torch.Tensor]:
        hidden = self.layers[0](torch.zeros((), requires_grad=True))
        self._enter_phase("forward" if self.training else "evaluate")
        hidden = self.layers[1](hidden)
        if hidden.requires_grad:
            hidden.register_hook(lambda _: self._enter_phase("backward"))
        return {"loss": self.layers[2](hidden)}

    def training_step(self, batch: object, _: int) -> torch.Tensor:
        return self()["loss"]


class SlowSgd(torch.optim.SGD):
    """Enters the phase "optimizer" with half of the parameters stepped."""

    enter_phase: Callable[[str], None]

    def step(self, closure: Any = None) -> None:
        if closure:
            closure()
        parameters = self.param_groups[0]["params"]
        for index, parameter in enumerate(parameters):
            if index == len(parameters) // 2:
                self.enter_phase("optimizer")
            parameter.detach().sub_(parameter.grad, alpha=LEARNING_RATE)


class RecordingClient(jinhollow.Client):
    def publish_update(self, round_number: int, update: Any) -> str:
        data = b"".join(map(bytes, update))
        payload_hash = super().publish_update(round_number, data)
        header = json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")])
        steps = torch.cat([values.flatten() for values in safetensors.torch.load(data).values()]) / LEARNING_RATE
        record_event("update", round_number, int(header["__metadata__"]["steps"]), *map(float, steps.aminmax()))
        return payload_hash


def record_event(*event: object) -> None:
    descriptor = os.open(f"events-{os.environ['RANK']}", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(descriptor, json.dumps(event).encode() + b"\n")
    os.close(descriptor)


def wait_for_release() -> None:
    while not Path("release").exists():
        time.sleep(0.01)


class Job:
    def __init__(self, case: Case) -> None:
        self._case, self._step_count, self._has_stalled, self._is_stopping = case, 0, False, False
        self._model = Model(self._enter_phase).to(torch.bfloat16 if case.has_master_weights else torch.float32)
        self._options: dict[str, Any] = {"client": RecordingClient() if os.environ["RANK"] == "0" else None}
        if case.has_rounds:
            self._options |= {"steps_per_round": 6, "overlap": True, "evaluate": lambda model, _: model()["loss"]}
        self._loader = torch.utils.data.DataLoader(range(10**5), num_workers=int(case.has_workers))

    def run(self) -> None:
        if self._case.handler != "none":
            signal.signal(signal.SIGTERM, self._handle_signal)
        {"trainer": self._run_trainer, "lightning": self._run_lightning}.get(self._case.stack, self._run_loop)()
        record_event("checkpoint")

    def _handle_signal(self, *_: object) -> None:
        record_event("handler")
        self._is_stopping = True
        if self._case.handler == "exit":
            sys.exit(0)

    def _enter_phase(self, phase: str) -> None:
        case = self._case
        is_due = phase == case.stall_phase and self._step_count >= case.stall_step and not self._has_stalled
        if not is_due or case.stall_rank not in (None, int(os.environ["RANK"])):
            return
        self._has_stalled = True
        record_event("stall")
        wait = (lambda: time.sleep(1)) if phase == "optimizer" else wait_for_release
        if not case.is_stall_native:
            return wait()
        future = torch.futures.Future()  # Like a collective operation, its wait runs no handler.
        threading.Thread(target=lambda: future.set_result(wait()), daemon=True).start()
        future.wait()

    def _end_step(self) -> bool:
        """Return whether the loop ends."""
        self._step_count += 1
        record_event("step")
        self._enter_phase("between")
        if self._case.has_event_loop:
            asyncio.run(self._run_rollout())
        is_stopping = torch.tensor(float(self._is_stopping))
        if distributed.is_initialized() and self._case.handler == "flag":
            distributed.all_reduce(is_stopping)
        return bool(is_stopping)

    async def _run_rollout(self) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, lambda: None)
        await asyncio.sleep(0.002)

    def _create_optimizer(self) -> torch.optim.Optimizer:
        if self._case.has_master_weights and self._case.stack == "plain":
            return MasterStateSgd(self._model.parameters(), lr=LEARNING_RATE)
        if self._case.stall_phase != "optimizer":
            return torch.optim.SGD(self._model.parameters(), lr=LEARNING_RATE)
        optimizer = SlowSgd(self._model.parameters(), lr=LEARNING_RATE)
        optimizer.enter_phase = self._enter_phase
        return optimizer

    def _run_loop(self) -> None:
        module, stack, engine = self._model, self._case.stack, None
        if self._case.rank_count > 1:
            distributed.init_process_group("gloo")
        if stack == "fsdp":
            mesh = distributed.init_device_mesh("cpu", (self._case.rank_count,))
            for part in (*module.layers[:2], module):
                fsdp.fully_shard(part, mesh=mesh)
        elif stack == "plain" and self._case.rank_count > 1:
            module = nn.parallel.DistributedDataParallel(module)
        optimizer = self._create_optimizer()
        if stack.startswith("deepspeed"):
            module = engine = self._create_engine(optimizer)
            optimizer = engine.optimizer
        with jinhollow.Lab(module, optimizer, **self._options):
            for _ in self._loader:
                if engine:
                    engine.backward(engine()["loss"])
                    engine.step()
                else:
                    module()["loss"].backward()
                    optimizer.step()
                    optimizer.zero_grad()
                if self._end_step():
                    break

    def _create_engine(self, optimizer: torch.optim.Optimizer) -> Any:
        import deepspeed

        config = {"train_micro_batch_size_per_gpu": 1, "zero_optimization": {"stage": int(self._case.stack[-1])}}
        config |= {"bf16": {"enabled": self._case.has_master_weights}}
        config |= {"zero_allow_untested_optimizer": True, "gradient_clipping": 0}
        with mock.patch("deepspeed.comm.torch.build_shm_op", lambda: None):  # It would compile an optional operator.
            return deepspeed.initialize(model=self._model, optimizer=optimizer, config=config)[0]

    def _run_trainer(self) -> None:
        def end_step(_: object, __: object, control: transformers.TrainerControl, **___: object) -> None:
            control.should_training_stop |= self._end_step()

        arguments = transformers.TrainingArguments(
            max_steps=10**5,
            lr_scheduler_type="constant",
            max_grad_norm=0,
            save_strategy="no",
            use_cpu=True,
            disable_tqdm=True,
            dataloader_num_workers=self._loader.num_workers,
        )
        (callback := transformers.TrainerCallback()).on_step_end = end_step
        transformers.Trainer(
            self._model,
            arguments,
            train_dataset=[{"input_ids": 0}] * 10**5,
            optimizers=(self._create_optimizer(), None),
            callbacks=[callback, jinhollow.huggingface.LabCallback(**self._options)],
        ).train()

    def _run_lightning(self) -> None:
        def end_batch(trainer: lightning.Trainer, *_: object) -> None:
            trainer.should_stop |= self._end_step()

        self._model.configure_optimizers = self._create_optimizer
        callback = lightning.pytorch.callbacks.LambdaCallback(on_train_batch_end=end_batch)
        lightning.Trainer(
            accelerator="cpu",
            devices=self._case.rank_count,
            plugins=[TorchElasticEnvironment()],
            max_epochs=1,
            callbacks=[callback, jinhollow.lightning.LabCallback(**self._options)],
            barebones=True,
        ).fit(self._model, self._loader)


def fork_ranks() -> None:
    """Return only in a rank. The parent prints the process IDs of each job, and then their exit codes."""
    if importlib.util.find_spec("deepspeed"):
        importlib.import_module("deepspeed")
    gc.freeze()  # The last collections of a rank would copy all pages of the libraries, which takes seconds.
    print("ready", flush=True)
    for line in sys.stdin:
        process_ids = []
        for environment in json.loads(line):
            if not (process_id := os.fork()):
                os.setsid()
                os.environ.update(environment)
                os.chdir(environment["JOB_DIRECTORY"])
                descriptor = os.open(f"log-{environment['RANK']}", os.O_WRONLY | os.O_CREAT)
                os.dup2(descriptor, 1)
                os.dup2(descriptor, 2)
                return
            process_ids.append(process_id)
        print(process_ids, flush=True)
        print([os.waitstatus_to_exitcode(os.waitpid(one, 0)[1]) for one in process_ids], flush=True)
    sys.exit()


if __name__ == "__main__":
    fork_ranks()
    Job(Case(**json.loads(os.environ["JOB_CASE"]))).run()
