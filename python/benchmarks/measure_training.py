"""Measure the example GPT through real nodes or with a baseline, and print one JSON object.

Modes: `blocking` and `overlap` use a local network with one trainer process per lab. `diloco` computes uncompressed
DiLoCo in one process on the same batches. `alone` is one lab on its shard, and `alone-all-data` on the whole text.
"""

import argparse
import json
import multiprocessing
import operator
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict, replace
from http.client import HTTPResponse
from pathlib import Path
from threading import Barrier
from typing import Any

import safetensors.torch
import torch
from gpt import GPT, Corpus, Recipe, read_default_text
from localnet import Node, build_binary, run_localnet

import jinhollow
from jinhollow.client import Body

RECIPES = {
    "small": Recipe(),
    "40m": Recipe(layer_count=12, width=528, head_count=11, context_length=256, batch_size=16, learning_rate=0.0003),
}
POISON_FACTOR = -10


class TimedClient(jinhollow.Client):
    max_upload_seconds = max_download_seconds = 0.0

    def publish_update(self, round_number: int, update: Body) -> str:
        start_time = time.monotonic()
        payload_hash = super().publish_update(round_number, update)
        self.max_upload_seconds = max(self.max_upload_seconds, time.monotonic() - start_time)
        return payload_hash

    @contextmanager
    def open_fragment(self, round_number: int, fragment_index: int, wait: float = 0) -> Iterator[HTTPResponse]:
        start_time = time.monotonic()
        with super().open_fragment(round_number, fragment_index, wait) as response:
            yield response
        self.max_download_seconds = max(self.max_download_seconds, time.monotonic() - start_time)


class PoisoningClient(TimedClient):
    def publish_update(self, round_number: int, update: Body) -> str:
        poisoned = {name: POISON_FACTOR * tensor for name, tensor in safetensors.torch.load(bytes(update)).items()}
        return super().publish_update(round_number, safetensors.torch.save(poisoned))


class Worker:
    """One lab's model, optimizer and batches."""

    def __init__(self, options: argparse.Namespace, lab_index: int, lab_count: int) -> None:
        torch.set_num_threads(options.threads)
        torch.manual_seed(options.seed)
        self.model = GPT(options.recipe).to(options.device)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=options.recipe.learning_rate, fused=True)
        self._corpus = Corpus(options.text, options.recipe)
        self._held_out_count = options.held_out_count
        self._shard = lab_index, lab_count
        self._generator = torch.Generator().manual_seed(1000 * options.seed + lab_index)

    def compute_loss(self) -> float:
        return self._corpus.compute_held_out_loss(self.model, self._held_out_count)

    def run_steps(self, step_count: int) -> None:
        for _ in range(step_count):
            self.optimizer.zero_grad()
            self.model(self._corpus.sample_batch(*self._shard, self._generator)).backward()
            torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
            self.optimizer.step()


def measure_alone(options: argparse.Namespace) -> dict[str, Any]:
    worker = Worker(options, 0, options.labs if options.mode == "alone" else 1)
    worker.run_steps(options.rounds * options.recipe.steps_per_round)
    return {"loss": worker.compute_loss()}


def measure_diloco(options: argparse.Namespace) -> dict[str, Any]:
    shared = Worker(options, 0, 1)
    workers = [Worker(options, lab_index, options.labs) for lab_index in range(options.labs)]
    outer_optimizer = torch.optim.SGD(shared.model.parameters(), lr=1.0, momentum=0.5, nesterov=True)
    for _ in range(options.rounds):
        for worker in workers:
            worker.model.load_state_dict(shared.model.state_dict())
            worker.run_steps(options.recipe.steps_per_round)
        for base, *trained in zip(*(worker.model.parameters() for worker in [shared, *workers]), strict=True):
            base.grad = (base - torch.stack(trained).mean(0)).detach()
        outer_optimizer.step()
    return {"loss": shared.compute_loss()}


def train_lab(options: argparse.Namespace, node: Node, lab_index: int, barrier: Barrier) -> dict[str, Any]:
    worker = Worker(options, lab_index, options.labs)
    is_poisoner = options.poisoner and lab_index == options.labs - 1
    client = (PoisoningClient if is_poisoner else TimedClient)(node.api_url, node.api_token)
    steps_per_round = None if options.until_deadline else options.recipe.steps_per_round
    barrier.wait()
    lab = jinhollow.Lab(
        worker.model,
        worker.optimizer,
        steps_per_round=steps_per_round,
        overlap=options.mode == "overlap",
        client=client,
    )
    step_seconds = []
    with lab:
        while lab.round <= options.rounds:
            start_time = time.monotonic()
            time.sleep(options.step_delay)
            worker.run_steps(1)
            step_seconds.append(time.monotonic() - start_time)
    timings = [asdict(lab.timings[number]) for number in range(1, options.rounds + 1) if number in lab.timings]
    return {
        "step_count": len(step_seconds),
        "median_step_seconds": statistics.median(step_seconds),
        "max_step_seconds": max(step_seconds),
        "max_upload_seconds": client.max_upload_seconds,
        "max_download_seconds": client.max_download_seconds,
        "training_seconds": sum(step_seconds),
        "max_blocked_seconds": max(sum(timing.values()) for timing in timings),
        **{f"max_{key}": max(timing[key] for timing in timings) for key in timings[0]},
    }


def export_round(binary: Path, node: Node, round_number: int, output_directory: Path) -> Any:
    """Export a round's weights before the node prunes them, and return its document."""
    flags = [f"--round={round_number}", "--wait=5m", f"--output={output_directory / f'{round_number}.safetensors'}"]
    subprocess.check_output([binary, "model", "export", *flags], env=node.get_environment())
    return node.create_client().get_round(round_number)


def measure_network(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    evaluator, binary = Worker(options, 0, 1), build_binary(directory)
    scenario = f'[[link]]\nnodes = "all"\nround_trip = "{options.round_trip}"\n' if options.round_trip else ""
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, context.Pool(options.labs) as pool:
        barrier = manager.Barrier(options.labs)
        # The processes import PyTorch before the first round's timer starts.
        pool.map(operator.methodcaller("wait"), [barrier] * options.labs, chunksize=1)
        with run_localnet(
            binary,
            directory,
            evaluator.model,
            lab_count=options.labs,
            round_seconds=options.round_seconds,
            recipe=options.recipe.encode(),
            extra_scenario=scenario,
        ) as nodes:
            arguments = [(options, node, lab_index, barrier) for lab_index, node in enumerate(nodes)]
            pending_labs = pool.starmap_async(train_lab, arguments, chunksize=1)
            documents = [export_round(binary, nodes[0], number, directory) for number in range(1, options.rounds + 1)]
            labs = pending_labs.get()
    rounds = []
    for document in documents:
        jinhollow.load_model(evaluator.model, directory / f"{document['round']}.safetensors")
        excluded = {entry["participant"]: entry["reason"] for entry in document["decisions"] if "reason" in entry}
        rounds.append({"loss": evaluator.compute_loss(), "excluded": excluded})
    parameter_count = sum(parameter.numel() for parameter in evaluator.model.parameters())
    return {"loss": rounds[-1]["loss"], "parameter_count": parameter_count, "rounds": rounds, "labs": labs}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["blocking", "overlap", "diloco", "alone", "alone-all-data"])
    parser.add_argument("--size", choices=RECIPES, default="small")
    parser.add_argument("--text", type=Path, help="default: Python's standard library")
    parser.add_argument("--labs", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--steps", type=int, default=50, help="steps per round")
    parser.add_argument("--batch-size", type=int, help="default: the size's own")
    parser.add_argument("--held-out-count", type=int, default=2048, help="sequences per evaluation")
    parser.add_argument("--until-deadline", action="store_true", help="train until each deadline instead of --steps")
    parser.add_argument("--round-seconds", type=float, default=120)
    parser.add_argument("--round-trip", help="emulated round-trip time between nodes, such as 200ms")
    parser.add_argument("--step-delay", type=float, default=0, help="seconds to sleep before each step")
    parser.add_argument(
        "--poisoner", action="store_true", help=f"the last lab multiplies its update by {POISON_FACTOR}"
    )
    parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
    parser.add_argument("--threads", type=int, default=1, help="PyTorch threads per process")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    recipe = RECIPES[options.size]
    options.recipe = replace(recipe, steps_per_round=options.steps, batch_size=options.batch_size or recipe.batch_size)
    with tempfile.TemporaryDirectory(prefix="jinhollow-benchmark-") as directory:
        if not options.text:
            options.text = Path(directory, "text.txt")
            options.text.write_bytes(read_default_text())
        if options.mode in ("blocking", "overlap"):
            result = measure_network(options, Path(directory))
        else:
            result = measure_diloco(options) if options.mode == "diloco" else measure_alone(options)
    print(json.dumps({"mode": options.mode, "seed": options.seed} | result))


if __name__ == "__main__":
    main()
