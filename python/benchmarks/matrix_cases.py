"""The cases of the honest matrix."""

import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import torch
from gpt import GPT, Recipe
from matrix_models import (
    EmbeddingMLP,
    HashedExpertsGPT,
    Llama,
    VocabularyLlama,
    build_batch_norm_gpt,
    build_routed_experts_gpt,
    build_sparse_embedding_gpt,
)
from torch import nn

SMALL_RECIPE = Recipe(context_length=32, steps_per_round=16)
VOCABULARY_RECIPE = replace(SMALL_RECIPE, batch_size=4, steps_per_round=8, learning_rate=0.0003)
RECIPE_1M = replace(SMALL_RECIPE, width=200)


def alternate_languages(index: int, _lab_count: int, text_count: int) -> int:
    """The even labs share the first text, and the odd ones all other texts."""
    return index % 2 and 1 + index // 2 % (text_count - 1)


def isolate_languages(index: int, lab_count: int, text_count: int) -> int:
    """Each text but the first has one lab."""
    return max(index - lab_count + text_count, 0)


def choose_minority_language(index: int, lab_count: int, text_count: int) -> int:
    """Just under a third of the labs share the last text, and all others the first."""
    return (text_count - 1) * (index >= lab_count - (lab_count - 1) // 3)


def list_one_fast_speeds(lab_count: int) -> list[float]:
    return [8.0] + [1.0] * (lab_count - 1)


def list_dominant_speeds(share: float, lab_count: int) -> list[float]:
    """Lab 0 has `share` of the compute, and each other lab takes a quarter of the recipe's steps."""
    return [(lab_count - 1) * share / (1 - share) / 4] + [1 / 4] * (lab_count - 1)


def list_log_normal_speeds(lab_count: int) -> list[float]:
    """Return the quantiles of a log-normal distribution with median 1 and sigma 1, in descending order."""
    return [math.exp(-statistics.NormalDist().inv_cdf((index + 0.5) / lab_count)) for index in range(lab_count)]


@dataclass(frozen=True)
class Case:
    build_model: Callable[[Recipe], nn.Module] = GPT
    recipe: Recipe = SMALL_RECIPE
    round_count: int = 40
    dtype: torch.dtype = torch.float32
    # The forward pass on a CPU runs under bfloat16 autocast, as that of the GPT does on a GPU.
    uses_autocast: bool = False
    # Maps a lab index, the lab count and the text count to the index of a text. With None all labs share the first.
    choose_text: Callable[[int, int, int], int] | None = None
    # Maps the lab count to each lab's compute, which multiplies its step count, shard size and weight in the roster.
    list_speeds: Callable[[int], list[float]] | None = None
    # Maps the number of rounds' worth of steps that a lab has taken to the factor of its learning rate.
    schedule: Callable[[float], float] = lambda _: 1.0
    # The ratios of the largest to the smallest lab's step count and shard size. The labs are spaced geometrically.
    step_ratio: float = 1
    data_ratio: float = 1
    # In round 1 the labs take 1 to this many steps.
    max_first_round_steps: int | None = None
    # The number of a round's steps that a lab takes before it has the previous round's model.
    overlap_steps: int = 0
    # Each lab repeats its batches, in the same order, after this many steps.
    epoch_steps: int | None = None
    # Maps a lab index and a round number to whether the lab publishes.
    is_present: Callable[[int, int], bool] = lambda _index, _round: True
    # The model is pretrained on the first text, and the labs train LoRA adapters.
    uses_lora: bool = False
    # The shared model has the frozen parameters too.
    shares_frozen_parameters: bool = False


LANGUAGES = Case(Llama, choose_text=alternate_languages)
LORA = replace(LANGUAGES, recipe=replace(SMALL_RECIPE, learning_rate=0.003), uses_lora=True)

MATRIX_CASES = {
    "gpt": Case(),
    "llama": Case(Llama),
    "languages": LANGUAGES,
    "lone_languages": Case(Llama, choose_text=isolate_languages),
    "lone_lora": replace(LORA, choose_text=isolate_languages),
    "minority_language": Case(Llama, choose_text=choose_minority_language),
    "minority_lora": replace(LORA, choose_text=choose_minority_language),
    "one_fast": Case(list_speeds=list_one_fast_speeds),
    "one_fast_languages": Case(choose_text=alternate_languages, list_speeds=list_one_fast_speeds),
    "half_of_the_weight": Case(list_speeds=partial(list_dominant_speeds, 0.5)),
    "nine_tenths_of_the_weight": Case(list_speeds=partial(list_dominant_speeds, 0.9)),
    "log_normal": Case(list_speeds=list_log_normal_speeds),
    "log_normal_languages": Case(choose_text=alternate_languages, list_speeds=list_log_normal_speeds),
    "warm_up": Case(schedule=lambda rounds: min(1, rounds / 10)),
    "step_decay": Case(schedule=lambda rounds: 0.1 ** ((rounds > 24) + (rounds > 32))),
    "restarts": Case(schedule=lambda rounds: (1 + math.cos(math.pi * (rounds % 15) / 15)) / 2),
    "partial_first_round": Case(schedule=lambda rounds: min(1, rounds / 4), max_first_round_steps=2),
    "uneven_steps": Case(step_ratio=16),
    "uneven_data": Case(data_ratio=16),
    "fixed_batch_order": Case(epoch_steps=3 * SMALL_RECIPE.steps_per_round),
    "fixed_batch_order_low_rate": Case(epoch_steps=SMALL_RECIPE.steps_per_round, schedule=lambda _: 0.003),
    "fixed_batch_order_lora": replace(LORA, epoch_steps=2 * SMALL_RECIPE.steps_per_round),
    "overlap": Case(overlap_steps=4),
    "bf16": Case(Llama, dtype=torch.bfloat16),
    "lora": LORA,
    "lora_with_backbone": replace(LORA, shares_frozen_parameters=True),
    "sparse_embedding": Case(build_sparse_embedding_gpt, choose_text=alternate_languages),
    "sparse_embedding_slow_labs": Case(build_sparse_embedding_gpt, list_speeds=partial(list_dominant_speeds, 0.3)),
    "routed_experts": Case(build_routed_experts_gpt, choose_text=alternate_languages),
    "hashed_experts": Case(HashedExpertsGPT, choose_text=alternate_languages),
    "batch_norm": Case(build_batch_norm_gpt),
    "convergence": Case(
        recipe=replace(SMALL_RECIPE, width=32, learning_rate=0.002),
        round_count=200,
        schedule=lambda rounds: 0.505 + 0.495 * math.cos(math.pi * min(1, rounds / 170)),
    ),
    "half_absent": Case(is_present=lambda index, _: index % 2 == 0),
    "alternating_halves": Case(is_present=lambda index, round_number: (index + round_number) % 2 == 0),
}

# The cases that only run by name.
LARGE_CASES = {
    # The embedding and the head have 96%, 91% and 62% of the parameters.
    "vocabulary": Case(VocabularyLlama, VOCABULARY_RECIPE, 20),
    "tied_vocabulary": Case(partial(VocabularyLlama, is_tied=True), VOCABULARY_RECIPE, 20),
    "deep_tied_vocabulary": Case(
        partial(VocabularyLlama, is_tied=True), replace(VOCABULARY_RECIPE, layer_count=13), 20
    ),
    "embedding_mlp": Case(EmbeddingMLP, VOCABULARY_RECIPE, 20),
    "long_epochs": Case(epoch_steps=10 * SMALL_RECIPE.steps_per_round, round_count=44),
    "overfitting_heavy_lab": Case(choose_text=alternate_languages, list_speeds=list_log_normal_speeds, epoch_steps=32),
    "gpt_1m": Case(recipe=replace(RECIPE_1M, steps_per_round=8), round_count=30),
    "gpt_1m_low_rate": Case(recipe=replace(RECIPE_1M, steps_per_round=8, learning_rate=0.0003), round_count=30),
    "gpt_2m": Case(
        recipe=Recipe(layer_count=3, width=240, batch_size=4, steps_per_round=16),
        round_count=100,
        schedule=lambda rounds: min(1, rounds / 2),
    ),
}

# NAME@1m is a case with the GPT of 1M parameters.
LARGE_CASES |= {
    f"{name}@1m": replace(case, build_model=GPT, recipe=RECIPE_1M)
    for name, case in MATRIX_CASES.items()
    if case.build_model in (GPT, Llama) and case.recipe == SMALL_RECIPE and case.dtype == torch.float32
}

CASES = MATRIX_CASES | LARGE_CASES
