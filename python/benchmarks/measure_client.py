"""Measure what the client adds to the training of a Llama.

`step` trains on 8,192 tokens per step, alternately without and with a Lab, through four real nodes. The other three labs
send prepared updates. `round` needs no node: it gives the time for which a round with overlap blocks the loop, and the host
memory that the client adds. Under torchrun it shards the model with FSDP2.
"""

import argparse
import copy
import logging
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from localnet import build_binary, run_localnet
from measure_large_model import SIZES, create_model
from synthetic_node import SyntheticClient, read_memory_bytes, reset_peak_memory, run_overlapped_round
from torch import distributed
from torch.distributed import fsdp
from torch.distributed.device_mesh import init_device_mesh

import jinhollow

BATCH_SHAPE = (8, 1024)
REPEAT_COUNT = 3
EMPTY_STEP_COUNT = 20


class Samples:
    """Durations in seconds, by label."""

    def __init__(self) -> None:
        self.seconds: defaultdict[str, list[float]] = defaultdict(list)

    @contextmanager
    def measure_block(self, label: str, operation_count: int = 1) -> Iterator[None]:
        synchronize: Any = torch.cuda.synchronize if torch.cuda.is_initialized() else lambda: None
        synchronize()
        start_time = time.perf_counter()
        yield
        synchronize()
        self.seconds[label].append((time.perf_counter() - start_time) / operation_count)
        print(f"{label}: {self.seconds[label][-1]:.6f} s", file=sys.stderr)

    def print_table(self, parameter_count: int) -> None:
        print(f"{parameter_count:,} parameters")
        for label, seconds in self.seconds.items():
            median, minimum, maximum = (1e3 * select(seconds) for select in (statistics.median, min, max))
            per_parameter = 1e6 * median / parameter_count
            print(f"  {label}: {median:.2f} ms ({minimum:.2f} to {maximum:.2f}), {per_parameter:.4f} ns per parameter")


def run_steps(model: Any, optimizer: torch.optim.Optimizer, step_count: int) -> None:
    is_cuda = model.device.type == "cuda"
    for _ in range(step_count):
        tokens = torch.randint(model.config.vocab_size, BATCH_SHAPE, device=model.device)
        for batch in [tokens] if is_cuda else tokens.split(1):  # A CPU accumulates, which needs less memory.
            with torch.autocast("cuda", torch.bfloat16, enabled=is_cuda):
                loss = model(batch, labels=batch).loss
            loss.backward()
        optimizer.step()
        optimizer.zero_grad()


def measure_step(size: str, device: str, dtype: torch.dtype) -> None:
    models = [create_model(size).to(device, dtype)]
    models.append(copy.deepcopy(models[0]))
    optimizers = [torch.optim.AdamW(model.parameters(), lr=1e-4, fused=True) for model in models]
    samples, step_count = Samples(), 1 if device == "cpu" else 100
    with (
        tempfile.TemporaryDirectory() as name,
        run_localnet(build_binary(Path(name)), Path(name), models[0], lab_count=4, round_seconds=1200) as nodes,
    ):
        steps_per_round, client = step_count + EMPTY_STEP_COUNT + 1, nodes[0].create_client()
        for model, optimizer in zip(models, optimizers, strict=True):
            run_steps(model, optimizer, 1)
        lab = jinhollow.Lab(models[1], optimizers[1], steps_per_round=steps_per_round, client=client)
        for round_number in range(1, REPEAT_COUNT + 1):
            for model, optimizer, label in zip(models, optimizers, ("without Lab", "with Lab"), strict=True):
                with samples.measure_block(f"step {label}", step_count):
                    run_steps(model, optimizer, step_count)
                with samples.measure_block(f"optimizer.step() without gradients, {label}", EMPTY_STEP_COUNT):
                    for _ in range(EMPTY_STEP_COUNT):
                        optimizer.step()
            for node in nodes[1:]:
                update = {name: 1e-4 * torch.randn(tensor.shape) for name, tensor in models[0].named_parameters()}
                node.create_client().publish_update(round_number, safetensors.torch.save(update))
            optimizers[1].step()
            timings = lab.timings[round_number]
            samples.seconds["copying out and in, per round"].append(timings.publish_seconds + timings.load_seconds)
        lab.abort()
    samples.print_table(models[0].num_parameters())
    plain_step, plain_hooks, lab_step, lab_hooks, _ = map(statistics.median, samples.seconds.values())
    print(
        f"hooks: {(lab_hooks - plain_hooks) / plain_step:.2%} of a step; whole steps: {lab_step / plain_step - 1:+.2%}"
    )


def measure_round(size: str, device: str, dtype: torch.dtype, fragment_count: int, clock: Callable[[], float]) -> None:
    with torch.device("meta"):
        model = create_model(size).to(dtype)
    count, rank = model.num_parameters(), distributed.get_rank() if distributed.is_initialized() else 0
    if distributed.is_initialized():
        fsdp.fully_shard(model, mesh=init_device_mesh(device, (distributed.get_world_size(),)))
    for parameter in model.to_empty(device=device).parameters():
        parameter.grad = torch.ones_like(parameter.detach().zero_())
    optimizer, samples = torch.optim.SGD(model.parameters(), lr=0.01), Samples()
    for _ in range(REPEAT_COUNT + 1):
        with samples.measure_block("optimizer.step() without Lab"):
            optimizer.step()
    client, start_bytes = None if rank else SyntheticClient(model, fragment_count), reset_peak_memory()
    with samples.measure_block("creating the Lab"):
        lab = jinhollow.Lab(model, optimizer, client=client, steps_per_round=6, overlap=True)
    run_overlapped_round(lab, optimizer, client)  # Its first step copies the gradients of all fragments.
    for _ in range(REPEAT_COUNT):
        start_time = time.process_time() - time.thread_time()
        first, *others, publishing, loading = run_overlapped_round(lab, optimizer, client, clock)
        regular = statistics.median(others)
        samples.seconds["optimizer.step() with Lab"].append(regular)
        for label, seconds in {"probe": first, "snapshot": publishing, "load": loading}.items():
            samples.seconds[f"blocked by the {label}"].append(seconds - regular)
        samples.seconds["blocked per round"].append(first + publishing + loading - 3 * regular)
        samples.seconds["CPU time of other threads"].append(time.process_time() - time.thread_time() - start_time)
    lab.abort()
    if not rank:
        samples.print_table(count)
    print(f"  rank {rank} adds {(read_memory_bytes() - start_bytes) / count:.3f} bytes of host memory per parameter")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["step", "round"])
    parser.add_argument("sizes", nargs="+", choices=SIZES)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    parser.add_argument("--fragment-count", type=int, default=1, help="for the mode round")
    parser.add_argument("--cpu-time", action="store_true", help="count the loop's CPU time, as on a loaded host")
    arguments = parser.parse_args()
    clock = time.thread_time if arguments.cpu_time else time.perf_counter
    logging.getLogger("jinhollow").addHandler(logging.NullHandler())
    if "RANK" in os.environ:
        distributed.init_process_group("gloo" if arguments.device == "cpu" else "nccl")
    for size in arguments.sizes:
        if arguments.mode == "step":
            measure_step(size, arguments.device, getattr(torch, arguments.dtype))
        else:
            measure_round(size, arguments.device, getattr(torch, arguments.dtype), arguments.fragment_count, clock)


if __name__ == "__main__":
    main()
