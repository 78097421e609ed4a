"""One training run of a matrix case, through Jinhollow or with float32 DiLoCo."""

import statistics
import tempfile
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import torch
from matrix_cases import CASES
from matrix_client import Network
from matrix_labs import Coalition, Labs, Tensors, is_running_statistic
from safetensors.torch import save_file

FINAL_ROUND_COUNT = 4
EVALUATION_INTERVAL = 10
# The number of rounds of an attack before its credit counts.
UNJUDGED_ROUND_COUNT = 4


@dataclass(frozen=True)
class Run:
    case: str
    lab_count: int
    seed: int
    outer_rate: float
    outer_momentum: float
    text_directory: Path
    device: str = "cpu"
    thread_count: int = 1
    uses_autocast: bool = False
    coalition: Coalition | None = None

    def create_labs(self, *, is_alone: bool = False) -> Labs:
        return Labs(
            replace(CASES[self.case], uses_autocast=self.uses_autocast),
            self.text_directory,
            self.lab_count,
            self.seed,
            torch.device(self.device),
            self.thread_count,
            self.coalition,
            is_alone=is_alone,
        )


@dataclass
class Result:
    # The held-out loss after some rounds, and its mean over the last FINAL_ROUND_COUNT.
    losses: dict[int, float] = field(default_factory=dict)
    final_loss: float = 0
    # By lab index.
    published_counts: Counter[int] = field(default_factory=Counter)
    accepted_counts: Counter[int] = field(default_factory=Counter)
    paid_counts: Counter[int] = field(default_factory=Counter)
    # The updates that an attack replaced, after UNJUDGED_ROUND_COUNT.
    forged_count: int = 0
    forged_paid_count: int = 0
    # Those of each round.
    contributions: list[list[dict[str, float]]] = field(default_factory=list)
    # The refusals of honest updates by single nodes, by reason.
    refusal_counts: Counter[str] = field(default_factory=Counter)


def train_rounds(run: Run, labs: Labs, result: Result, run_round: Callable[[int, Tensors], Tensors]) -> Result:
    weights, round_count = labs.initial_weights, CASES[run.case].round_count
    for round_number in range(1, round_count + 1):
        weights = run_round(round_number, weights)
        if round_number % EVALUATION_INTERVAL == 0 or round_number > round_count - FINAL_ROUND_COUNT:
            result.losses[round_number] = labs.compute_held_out_loss(weights)
    result.final_loss = statistics.mean(list(result.losses.values())[-FINAL_ROUND_COUNT:])
    return result


def run_alone(run: Run) -> Result:
    """Train lab 0, which is the fastest, without other labs and without an outer optimizer."""
    labs = run.create_labs(is_alone=True)

    def run_round(round_number: int, base: Tensors) -> Tensors:
        update = labs.train_round(round_number, base, set()).get(0, {})
        return {name: tensor.cpu() - update[name].cpu() if update else tensor for name, tensor in base.items()}

    return train_rounds(run, labs, Result(), run_round)


def run_diloco(run: Run) -> Result:
    """Train with the weighted float32 mean and PyTorch's Nesterov optimizer. Running statistics are averaged."""
    labs = run.create_labs()
    weights = {name: tensor.to("cpu", copy=True) for name, tensor in labs.initial_weights.items()}
    trained = [tensor for name, tensor in weights.items() if not is_running_statistic(name)]
    averaged = [tensor for name, tensor in weights.items() if is_running_statistic(name)]
    optimizer = torch.optim.SGD(trained, run.outer_rate, run.outer_momentum, nesterov=run.outer_momentum > 0)
    optimizer.add_param_group({"params": averaged, "lr": 1, "momentum": 0})

    def run_round(round_number: int, base: Tensors) -> Tensors:
        updates = labs.train_round(round_number, base, set())
        total_weight = sum(labs.weights[index] for index in updates)
        for name, tensor in weights.items():
            tensor.grad = torch.zeros_like(tensor)
            for index, update in updates.items():
                tensor.grad.add_(update[name].cpu(), alpha=labs.weights[index] / total_weight)
        optimizer.step()
        return weights

    return train_rounds(run, labs, Result(), run_round)


def run_jinhollow(
    run: Run, settings: Mapping[str, object], record_directory: Path | None = None, **network_options: Any
) -> Result:
    """Train through a `Network`. `record_directory` receives model 0 and each update, as ROUND-LAB.safetensors."""
    labs, result = run.create_labs(), Result()
    settings = {"outer_rate": run.outer_rate, "outer_momentum": run.outer_momentum, **settings}
    network_options.setdefault("weights", labs.weights)

    local_weights: dict[int, Tensors] = {}

    def run_cycle(cycle: int, base: Tensors) -> Tensors:
        for _ in range(network.fragment_count):
            base = run_round(cycle, base)
        return base

    def run_round(round_number: int, base: Tensors) -> Tensors:
        nonlocal local_weights
        label_flippers = set(filter(network.flips_labels, range(run.lab_count)))
        updates = labs.train_round(round_number, base, label_flippers, local_weights, network.fragment_count)
        if record_directory:
            for index, update in updates.items():
                save_file(update, record_directory / f"{round_number}-{index}.safetensors")
        direction = labs.find_direction(network_options.get("attack", ""), round_number, base)
        decided = network.run_round(updates, labs.get_gradients(), direction)
        local_weights = decided.local_weights
        result.published_counts.update(updates.keys())
        result.accepted_counts.update(decided.accepted)
        result.paid_counts.update(decided.paid)
        result.contributions.append(decided.contributions)
        if round_number >= network_options.get("first_attack_round", 1) + UNJUDGED_ROUND_COUNT:
            result.forged_count += len(decided.forged)
            result.forged_paid_count += len(decided.forged & decided.paid)
        for index in decided.refusals.keys() - decided.forged:
            result.refusal_counts.update(decided.refusals[index])
        return decided.weights

    with tempfile.TemporaryDirectory() as temporary_directory:
        model_path = Path(record_directory or temporary_directory, "model.safetensors")
        model_path.parent.mkdir(parents=True, exist_ok=True)
        save_file(labs.initial_weights, model_path)
        with Network(model_path, labs=run.lab_count, seed=run.seed, settings=settings, **network_options) as network:
            return train_rounds(run, labs, result, run_cycle)
