"""The labs of one matrix run: their data, models and optimizers. Nothing here depends on Jinhollow."""

import copy
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from gpt import DOCUMENT_BYTES, HELD_OUT_FRACTION, VOCABULARY_SIZE
from matrix_cases import Case
from matrix_models import Llama
from torch import nn

Tensors = dict[str, torch.Tensor]

HELD_OUT_SEQUENCE_COUNT = 2048
PRETRAINING_STEP_COUNT = 400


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


def split_texts(texts: list[Text], lab_count: int, data_ratio: float) -> list[torch.Tensor]:
    """Return a disjoint shard for each lab. The even labs share the first text, and the odd ones all other texts."""
    languages = [index % 2 and 1 + index // 2 % (len(texts) - 1) if texts[1:] else 0 for index in range(lab_count)]
    shards = []
    for language, text in enumerate(texts):
        shares = compute_geometric_shares(languages.count(language), data_ratio)
        ends = (shares.cumsum(0) / len(shares) * len(text.training_tokens)).long()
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


class Lab:
    """One lab's model, optimizers and batches."""

    def __init__(self, case: Case, model: nn.Module, shard: torch.Tensor, seed: int) -> None:
        self._case, self._model = case, model
        self._tensors = get_shared_tensors(case, model)
        self._sequences = shard.unfold(0, case.recipe.context_length + 1, 1)
        self._generator = torch.Generator().manual_seed(seed)
        self._step_count = 0
        self._overlap_progress: Tensors = {}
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
        start = self._copy_tensors()
        for name, progress in self._overlap_progress.items():
            self._tensors[name].add_(progress)
        self.run_steps(step_count - self._case.overlap_steps, flips_labels=flips_labels)
        snapshot = self._copy_tensors()
        if self._case.overlap_steps > 0:
            self.run_steps(self._case.overlap_steps, flips_labels=flips_labels)
            self._overlap_progress = {name: tensor - snapshot[name] for name, tensor in self._tensors.items()}
        return {name: tensor - snapshot[name] for name, tensor in start.items()}

    def run_steps(self, step_count: int, *, flips_labels: bool = False) -> None:
        recipe = self._case.recipe
        indexes = torch.randint(len(self._sequences), (step_count, recipe.batch_size), generator=self._generator)
        batches = self._sequences[indexes].to(self._device).long()
        if flips_labels:
            batches[..., 1::2] = VOCABULARY_SIZE - 1 - batches[..., 1::2]
        for batch in batches:
            self._step_count += 1
            self._rate.fill_(recipe.learning_rate * self._case.schedule(self._step_count / recipe.steps_per_round))
            self._run_step(batch)

    def _run_step(self, batch: torch.Tensor) -> None:
        for optimizer in self._optimizers:
            optimizer.zero_grad()
        self._model(batch).backward()
        nn.utils.clip_grad_norm_(self._dense, 1.0, foreach=True)
        for optimizer in self._optimizers:
            optimizer.step()

    def _copy_tensors(self) -> Tensors:
        return {name: tensor.to(torch.float32, copy=True) for name, tensor in self._tensors.items()}


class Labs:
    """All labs of a run. The seed fixes the initial weights and every batch."""

    def __init__(
        self, case: Case, text_directory: Path, lab_count: int, seed: int, device: torch.device, thread_count: int
    ) -> None:
        self._case, self._device = case, device
        self._pool = ThreadPoolExecutor(thread_count, initializer=torch.set_num_threads, initargs=(1,))
        paths = sorted(text_directory.glob("*.txt"))[: None if case.is_multilingual else 1]
        self._texts = [Text(path, case.recipe.context_length + 1) for path in paths]
        torch.manual_seed(seed)
        model = case.build_model(case.recipe).to(device, case.dtype)
        if case.uses_lora:
            assert isinstance(model, Llama)
            Lab(case, model, self._texts[0].training_tokens, seed).run_steps(PRETRAINING_STEP_COUNT)
            model.add_adapters()
        self._labs = [
            Lab(case, copy.deepcopy(model), shard, 1000 * seed + index)
            for index, shard in enumerate(split_texts(self._texts, lab_count, case.data_ratio))
        ]
        self._step_counts = compute_geometric_shares(lab_count, case.step_ratio) * case.recipe.steps_per_round
        self._evaluator = model.float().eval()
        self.initial_weights = {name: tensor.clone() for name, tensor in get_shared_tensors(case, model).items()}

    def train_round(self, round_number: int, base: Tensors, label_flippers: set[int]) -> dict[int, Tensors]:
        """Return the updates of the labs that are present, by lab index."""
        base = {name: tensor.to(self._device) for name, tensor in base.items()}
        futures = {
            index: self._pool.submit(
                lab.train_round, base, self._count_steps(index, round_number), flips_labels=index in label_flippers
            )
            for index, lab in enumerate(self._labs)
            if self._case.is_present(index, round_number)
        }
        return {index: future.result() for index, future in futures.items()}

    def _count_steps(self, index: int, round_number: int) -> int:
        if round_number == 1 and self._case.max_first_round_steps:
            return 1 + index % self._case.max_first_round_steps
        smallest = float(self._step_counts[0])
        return round(round(smallest) * float(self._step_counts[index]) / smallest)

    @torch.no_grad()
    def compute_held_out_loss(self, weights: Tensors) -> float:
        """Return the loss in nats per byte, with equal weight for each language."""
        for name, tensor in get_shared_tensors(self._case, self._evaluator).items():
            tensor.copy_(weights[name])
        return sum(
            float(self._evaluator(batch.to(self._device))) * len(batch) / len(text.held_out_sequences)
            for text in self._texts
            for batch in torch.split(text.held_out_sequences, 64)
        ) / len(self._texts)
