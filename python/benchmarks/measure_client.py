"""Time one lab's client on a model of linear layers. The other three labs send prepared updates.

A step only adds a fixed gradient, so the figures contain no training.
"""

import argparse
import logging
import resource
import statistics
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

import safetensors.torch
import torch
from localnet import Node, build_binary, run_localnet
from torch import nn

import jinhollow

ROUND_COUNT = 4
HOOK_STEP_COUNT = 2000


def measure_step_seconds(optimizer: torch.optim.Optimizer) -> float:
    start_time = time.perf_counter()
    for _ in range(HOOK_STEP_COUNT):
        optimizer.step()
    return (time.perf_counter() - start_time) / HOOK_STEP_COUNT


def measure_longest_pause(stopped: threading.Event, pauses: list[float]) -> None:
    """Append the longest time for which another thread held the interpreter lock."""
    longest = 0.0
    while not stopped.is_set():
        start_time = time.perf_counter()
        time.sleep(0.001)
        longest = max(longest, time.perf_counter() - start_time)
    pauses.append(longest)


def measure_rounds(model: nn.Module, nodes: list[Node]) -> dict[str, list[float]]:
    samples: dict[str, list[float]] = defaultdict(list)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    plain_seconds = measure_step_seconds(optimizer)
    with jinhollow.Lab(model, optimizer, steps_per_round=HOOK_STEP_COUNT + 1, client=nodes[0].create_client()) as lab:
        for round_number in range(1, ROUND_COUNT + 1):
            for node in nodes[1:]:
                update = {name: 0.001 * torch.randn_like(tensor) for name, tensor in model.state_dict().items()}
                node.create_client().publish_update(round_number, safetensors.torch.save(update))
            samples["hook per step"].append(measure_step_seconds(optimizer) - plain_seconds)
            for parameter in model.parameters():
                parameter.grad = 0.001 * torch.randn_like(parameter)
            stopped = threading.Event()
            monitor = threading.Thread(
                target=measure_longest_pause, args=(stopped, samples["longest interpreter pause"])
            )
            monitor.start()
            start_time, start_usage = time.perf_counter(), resource.getrusage(resource.RUSAGE_SELF)
            optimizer.step()
            samples["publishing step"].append(time.perf_counter() - start_time)
            samples["CPU of that step"].append(sum(resource.getrusage(resource.RUSAGE_SELF)[:2]) - sum(start_usage[:2]))
            stopped.set()
            monitor.join()
            timings = lab.timings[round_number]
            samples["copying in the training thread"].append(timings.publish_seconds + timings.load_seconds)
            optimizer.zero_grad()
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=40)
    parser.add_argument("--width", type=int, default=1000)
    arguments = parser.parse_args()
    logging.getLogger("jinhollow").addHandler(logging.NullHandler())
    torch.set_num_threads(1)
    model = nn.Sequential(*(nn.Linear(arguments.width, arguments.width) for _ in range(arguments.layers)))
    with (
        tempfile.TemporaryDirectory() as name,
        run_localnet(build_binary(Path(name)), Path(name), model, lab_count=4, round_seconds=120) as nodes,
    ):
        for label, seconds in measure_rounds(model, nodes).items():
            print(
                f"{label}: {1000 * statistics.median(seconds):.3f} ms ({1000 * min(seconds):.3f} to {1000 * max(seconds):.3f})"
            )


if __name__ == "__main__":
    main()
