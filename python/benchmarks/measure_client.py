"""Measure what the client adds to the training of a Llama.

`step` trains on 8,192 tokens per step, alternately without and with a Lab, through four real nodes. The other three labs
send prepared updates. `scaling` needs no node: it times each operation of the client on models of several sizes.
"""

import argparse
import copy
import io
import logging
import statistics
import sys
import tempfile
import time
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest import mock

import safetensors.torch
import torch
from localnet import build_binary, run_localnet
from measure_large_model import SIZES, create_model

import jinhollow
from jinhollow.exchange import Load, ModelOptions, WeightExchange
from jinhollow.optimizers import Optimizers
from jinhollow.replicas import Replicas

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


class ZeroStream(io.BufferedIOBase):
    def readinto(self, buffer: Any) -> int:
        buffer[:] = bytes(len(buffer))
        return len(buffer)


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


def measure_operations(size: str, device: str, dtype: torch.dtype) -> None:
    with torch.device("meta"):
        model = create_model(size).to(dtype)
    for parameter in model.to_empty(device=device).parameters():
        parameter.detach().fill_(0.5)
    tensors = [{"name": name, "shape": list(tensor.shape)} for name, tensor in model.named_parameters()]
    waiter = mock.Mock(retry_request=lambda _: {"model": {"tensors": tensors}, "round_period_seconds": 120})
    optimizers, options = Optimizers(model, torch.optim.SGD(model.parameters())), ModelOptions((), {}, None, None, None)
    exchange, samples = WeightExchange(optimizers, Replicas(model, None), waiter, print, options), Samples()
    assert exchange.host
    binding, snapshot, base = exchange.binding, exchange.host.snapshot, exchange.binding.allocate_base()
    for index in range(REPEAT_COUNT + 1):
        if index == 1:  # The first pass has touched all memory.
            samples.seconds.clear()
        with samples.measure_block("reading a model, in the background"):
            binding.read_base(ZeroStream(), {tensor["name"]: tensor["shape"] for tensor in tensors}, base)
        with samples.measure_block("snapshot"):
            exchange.take_snapshot(base)
        with samples.measure_block("computing an update, in the background"):
            deque(binding.encode_update(base, snapshot, 1), maxlen=0)
        load = Load(base, is_certified=False, origin=snapshot, backup=None, follows_refusal=False)
        with samples.measure_block("load with overlap"), exchange.load_weights(1, load, is_new_round=True):
            pass
        with samples.measure_block("checks, per step", REPEAT_COUNT):
            for _ in range(REPEAT_COUNT):
                exchange.begin_step()
                exchange.end_step(1)
    samples.print_table(model.num_parameters())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["step", "scaling"])
    parser.add_argument("sizes", nargs="+", choices=SIZES)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    arguments = parser.parse_args()
    logging.getLogger("jinhollow").addHandler(logging.NullHandler())
    for size in arguments.sizes:
        measure = measure_step if arguments.mode == "step" else measure_operations
        measure(size, arguments.device, getattr(torch, arguments.dtype))


if __name__ == "__main__":
    main()
