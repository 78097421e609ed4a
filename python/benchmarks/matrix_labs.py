"""The labs of one matrix run: their data, models and optimizers. Nothing here depends on Jinhollow."""

import copy
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import torch
from gpt import DOCUMENT_BYTES, GPT, HELD_OUT_FRACTION, VOCABULARY_SIZE
from matrix_cases import Case
from matrix_models import Llama
from matrix_stack import LabStack
from torch import nn

Tensors = dict[str, torch.Tensor]

HELD_OUT_SEQUENCE_COUNT = 2048
PRETRAINING_STEP_COUNT = 400
# Lets many attackers share a third of the weight with little rounding.
WEIGHT_PER_STEP = 4


class Text:
    """One language's bytes. Every 20th document is held out."""

    def __init__(self, path: Path, sequence_length: int) -> None:
        tokens = torch.frombuffer(bytearray(path.read_bytes()), dtype=torch.uint8)
        documents = tokens[: len(tokens) // DOCUMENT_BYTES * DOCUMENT_BYTES].view(-1, DOCUMENT_BYTES)
        is_held_out = torch.arange(len(documents)) % round(1 / HELD_OUT_FRACTION) == 0
        self.training_tokens = documents[~is_held_out].flatten()
        held_out_tokens = documents[is_held_out].flatten()
        stride = max(sequence_length, len(held_out_tokens) // HELD_OUT_SEQUENCE_COUNT)
        self.held_out_sequences = held_out_tokens.unfold(0, sequence_length, stride).long()


def compute_geometric_shares(count: int, ratio: float) -> torch.Tensor:
    """Return `count` geometrically spaced values with mean 1, of which the largest is `ratio` times the smallest."""
    shares = torch.logspace(0, 1, count, base=ratio, dtype=torch.float64)
    return shares / shares.mean()


def split_texts(texts: list[Text], languages: list[int], speeds: list[float], data_ratio: float) -> list[torch.Tensor]:
    """Return a disjoint shard for each lab, of the text whose index is in `languages`."""
    shards = []
    for language, text in enumerate(texts):
        shares = torch.tensor([speed for speed, other in zip(speeds, languages, strict=True) if other == language])
        shares = shares * compute_geometric_shares(len(shares), data_ratio)
        ends = (shares.cumsum(0) / shares.sum() * len(text.training_tokens)).long()
        shards.append(iter(text.training_tokens.tensor_split(ends[:-1])))
    return [next(shards[language]) for language in languages]


def get_shared_tensors(case: Case, model: nn.Module) -> Tensors:
    """Return the tensors of `model` that the labs synchronize, without a copy."""
    tensors = {
        name: parameter.detach()
        for name, parameter in model.named_parameters()
        if parameter.requires_grad or case.shares_frozen_parameters
    }
    return tensors | {name: buffer for name, buffer in model.named_buffers() if is_running_statistic(name)}


def is_running_statistic(name: str) -> bool:
    return name.endswith(("running_mean", "running_var"))


def compute_loss(case: Case, model: Callable[[torch.Tensor], torch.Tensor], batch: torch.Tensor) -> torch.Tensor:
    with torch.autocast("cpu", torch.bfloat16, enabled=case.uses_autocast):
        return model(batch)


def copy_gradients(case: Case, model: nn.Module) -> Tensors:
    """Return the gradient of each shared tensor, with zeros for one that has none."""
    gradients = {name: parameter.grad for name, parameter in model.named_parameters() if parameter.grad is not None}
    return {
        name: gradients.get(name, torch.zeros_like(tensor)).to_dense().to(torch.float32, copy=True)
        for name, tensor in get_shared_tensors(case, model).items()
    }


def compute_inner_product(first: Tensors, second: Tensors) -> float:
    return sum(float((tensor * second[name]).sum()) for name, tensor in first.items())


def add_scaled(tensors: Tensors, other: Tensors, factor: float) -> Tensors:
    return {name: tensor + factor * other[name] for name, tensor in tensors.items()}


def remove_projection(tensors: Tensors, direction: Tensors) -> Tensors:
    factor = compute_inner_product(tensors, direction) / compute_inner_product(direction, direction)
    return add_scaled(tensors, direction, -factor)


class Batches:
    """One lab's sequence of batches and learning rates."""

    def __init__(self, case: Case, shard: torch.Tensor, seed: int) -> None:
        self._case = case
        self._sequences = shard.unfold(0, case.recipe.context_length + 1, 1)
        self._generator = torch.Generator().manual_seed(seed)
        self._step_count = 0
        self._epoch = self._draw_indexes(case.epoch_steps) if case.epoch_steps else None

    def _draw_indexes(self, step_count: int) -> torch.Tensor:
        shape = (step_count, self._case.recipe.batch_size)
        return torch.randint(len(self._sequences), shape, generator=self._generator)

    def draw_steps(self, step_count: int, *, flips_labels: bool) -> tuple[torch.Tensor, list[float]]:
        """Return the batches and the learning rates of the next `step_count` steps."""
        recipe = self._case.recipe
        if self._epoch is None:
            indexes = self._draw_indexes(step_count)
        else:
            indexes = self._epoch[(self._step_count + torch.arange(step_count)) % len(self._epoch)]
        batches = self._sequences[indexes].long()
        if flips_labels:
            batches[..., 1::2] = VOCABULARY_SIZE - 1 - batches[..., 1::2]
        steps = range(self._step_count + 1, self._step_count + step_count + 1)
        self._step_count += step_count
        return batches, [recipe.learning_rate * self._case.schedule(step / recipe.steps_per_round) for step in steps]


class Lab:
    """One lab's model and optimizers."""

    def __init__(self, case: Case, model: nn.Module, batches: Batches) -> None:
        self._case, self._model, self._batches = case, model, batches
        self._tensors = get_shared_tensors(case, model)
        self._overlap_progress: Tensors = {}
        # That of the first step of the last round.
        self.gradient: Tensors = {}
        sparse = [module.weight for module in model.modules() if isinstance(module, nn.Embedding) and module.sparse]
        self._dense = [value for value in model.parameters() if value.requires_grad and value not in set(sparse)]
        self._device = self._dense[0].device
        # The optimizers share this tensor, which follows the schedule.
        self._rate = torch.tensor(case.recipe.learning_rate, device=self._device)
        self._optimizers: list[torch.optim.Optimizer] = [torch.optim.AdamW(self._dense, self._rate, fused=True)]
        if sparse:
            self._optimizers.append(torch.optim.SparseAdam(sparse, self._rate))

    def train_round(self, base: Tensors, step_count: int, *, flips_labels: bool) -> Tensors:
        """Return `base` minus the weights after `step_count` steps from it."""
        for name, tensor in self._tensors.items():
            tensor.copy_(base[name])
        # The client also subtracts from the base as rounded to the parameters' dtype.
        start, self.gradient = self._copy_tensors(), {}
        for name, progress in self._overlap_progress.items():
            self._tensors[name].add_(progress)
        self.run_steps(step_count - self._case.overlap_steps, flips_labels=flips_labels)
        snapshot = self._copy_tensors()
        if self._case.overlap_steps > 0:
            self.run_steps(self._case.overlap_steps, flips_labels=flips_labels)
            self._overlap_progress = {name: tensor - snapshot[name] for name, tensor in self._tensors.items()}
        return {name: tensor - snapshot[name] for name, tensor in start.items()}

    def run_steps(self, step_count: int, *, flips_labels: bool = False) -> None:
        batches, rates = self._batches.draw_steps(step_count, flips_labels=flips_labels)
        for batch, rate in zip(batches.to(self._device), rates, strict=True):
            self._rate.fill_(rate)
            self._run_step(batch)

    def _run_step(self, batch: torch.Tensor) -> None:
        for optimizer in self._optimizers:
            optimizer.zero_grad()
        compute_loss(self._case, self._model, batch).backward()
        nn.utils.clip_grad_norm_(self._dense, 1.0, foreach=True)
        self.gradient = self.gradient or copy_gradients(self._case, self._model)
        for optimizer in self._optimizers:
            optimizer.step()

    def _copy_tensors(self) -> Tensors:
        return {name: tensor.to(torch.float32, copy=True) for name, tensor in self._tensors.items()}


@dataclass(frozen=True)
class Coalition:
    """The last `lab_count` labs, which share just under a third of the weight.

    They take `overstatement` times fewer steps than their weight stands for.
    """

    lab_count: int
    overstatement: float = 1


def plan_labs(case: Case, lab_count: int, coalition: Coalition | None) -> tuple[list[int], list[int]]:
    """Return each lab's steps per round and its weight."""
    honest_count = lab_count - (coalition.lab_count if coalition else 0)
    shares = (compute_geometric_shares(honest_count, case.step_ratio) * case.recipe.steps_per_round).tolist()
    step_counts = [round(round(shares[0]) * share / shares[0]) for share in shares]
    if case.list_speeds:
        step_counts = [max(round(case.recipe.steps_per_round * speed), 1) for speed in case.list_speeds(honest_count)]
    elif not coalition:
        return step_counts, [1] * lab_count
    weights = [WEIGHT_PER_STEP * step_count for step_count in step_counts]
    if coalition:
        weight = (sum(weights) - 1) // 2 // coalition.lab_count
        weights += [weight] * coalition.lab_count
        step_counts += [max(round(weight / WEIGHT_PER_STEP / coalition.overstatement), 1)] * coalition.lab_count
    return step_counts, weights


class Labs:
    """All labs of a run. The seed fixes the initial weights and every batch.

    If `is_alone`, only lab 0 trains, on the whole of its text.
    """

    def __init__(
        self,
        case: Case,
        text_directory: Path,
        lab_count: int,
        seed: int,
        device: torch.device,
        thread_count: int,
        coalition: Coalition | None = None,
        *,
        is_alone: bool = False,
    ) -> None:
        self._case, self._device = case, device
        self._pool = ThreadPoolExecutor(thread_count, initializer=torch.set_num_threads, initargs=(1,))
        paths = sorted(text_directory.glob("*.txt"))[: None if case.choose_text else 1]
        self._texts = [Text(path, case.recipe.context_length + 1) for path in paths]
        torch.manual_seed(seed)
        model = case.build_model(case.recipe).to(device, case.dtype)
        if case.uses_lora:
            assert isinstance(model, Llama)
            batches = Batches(replace(case, epoch_steps=None), self._texts[0].training_tokens, seed)
            Lab(case, model, batches).run_steps(PRETRAINING_STEP_COUNT)
            model.add_adapters()
        self._step_counts, self.weights = plan_labs(case, lab_count, coalition)
        languages = [
            case.choose_text(lab, lab_count, len(paths)) if case.choose_text else 0 for lab in range(lab_count)
        ]
        shards = split_texts(self._texts, languages, list(map(float, self.weights)), case.data_ratio)
        if is_alone:
            shards = [self._texts[languages[0]].training_tokens]
        self._texts = [text for language, text in enumerate(self._texts) if language in languages]
        self._batches = [Batches(case, shard, 1000 * seed + index) for index, shard in enumerate(shards)]
        can_stack = device.type != "cpu" and case.build_model is GPT and case.overlap_steps == 0
        self._stack = LabStack(model, len(shards)) if can_stack else None
        self._labs = [] if can_stack else [Lab(case, copy.deepcopy(model), batches) for batches in self._batches]
        self._evaluator = model.float().eval()
        self.initial_weights = {name: tensor.clone() for name, tensor in get_shared_tensors(case, model).items()}

    def train_round(
        self,
        round_number: int,
        base: Tensors,
        label_flippers: set[int],
        local_weights: dict[int, Tensors] | None = None,
        fragment_count: int = 1,
    ) -> dict[int, Tensors]:
        """Return the updates of the labs that are present, by lab index.

        With fragments, `round_number` is that of the cycle, and each lab takes a part of its steps from its `local_weights`.
        """
        base = {name: tensor.to(self._device) for name, tensor in base.items()}
        step_counts = {
            index: max(self._count_steps(index, round_number) // fragment_count, 1)
            for index in range(len(self._batches))
            if self._case.is_present(index, round_number)
        }
        if self._stack:
            assert fragment_count == 1, "a stack of labs shares one base model"
            steps = {
                index: self._batches[index].draw_steps(step_count, flips_labels=index in label_flippers)
                for index, step_count in step_counts.items()
            }
            return self._stack.train_round(base, steps)
        futures = {
            index: self._pool.submit(
                self._labs[index].train_round,
                (local_weights or {}).get(index, base),
                count,
                flips_labels=index in label_flippers,
            )
            for index, count in step_counts.items()
        }
        return {index: future.result() for index, future in futures.items()}

    def get_gradients(self) -> dict[int, Tensors]:
        """Return each lab's first gradient of its last round. Labs that train as a stack have none."""
        return {index: lab.gradient for index, lab in enumerate(self._labs)}

    def find_direction(self, attack: str, round_number: int, base: Tensors) -> Tensors | None:
        """Return the direction that `attack` needs at `base`, on the first text."""
        if "ascent" not in attack and not attack.startswith("curvature"):
            return None
        gradient = self._compute_gradient(base, round_number)
        if not attack.startswith("curvature"):
            return gradient
        direction = remove_projection(self._compute_gradient(base, -round_number), gradient)
        for _ in range(3):  # A power iteration with finite differences.
            weights = add_scaled(base, direction, 0.01 / compute_inner_product(direction, direction) ** 0.5)
            direction = remove_projection(self._compute_gradient(weights, round_number), gradient)
        return direction

    def _compute_gradient(self, weights: Tensors, seed: int) -> Tensors:
        self._load_evaluator(weights)
        self._evaluator.zero_grad()
        batches, _ = Batches(self._case, self._texts[0].training_tokens, seed).draw_steps(4, flips_labels=False)
        self._evaluator(batches.flatten(0, 1).to(self._device)).backward()
        return {name: tensor.cpu() for name, tensor in copy_gradients(self._case, self._evaluator).items()}

    def _load_evaluator(self, weights: Tensors) -> None:
        for name, tensor in get_shared_tensors(self._case, self._evaluator).items():
            tensor.copy_(weights[name])

    def _count_steps(self, index: int, round_number: int) -> int:
        if round_number == 1 and self._case.max_first_round_steps:
            return 1 + index % self._case.max_first_round_steps
        return self._step_counts[index]

    @torch.no_grad()
    def compute_held_out_loss(self, weights: Tensors) -> float:
        """Return the loss in nats per byte, with equal weight for each language."""
        self._load_evaluator(weights)
        return sum(
            float(compute_loss(self._case, self._evaluator, batch.to(self._device)))
            * len(batch)
            / len(text.held_out_sequences)
            for text in self._texts
            for batch in torch.split(text.held_out_sequences, 512)
        ) / len(self._texts)
