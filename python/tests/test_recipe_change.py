"""A vote takes labs on every stack from pre-training to fine-tuning."""

import itertools
import json
import os
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from unittest import mock

import lightning
import pytest
import torch
import transformers
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from pretrained import compute_language_loss, create_language_model
from ranks import start_ranks
from regression import INITIAL, Job
from support import (
    STEP_COUNT,
    TIMEOUT_SECONDS,
    StartNetwork,
    Trainer,
    flatten_weights,
    get_weights,
    run_labs,
    start_thread,
)
from test_dataset import RecordingModule
from test_end_states import approve_change, start_round, wait_until_agreed
from torch.utils.data import DataLoader

import jinhollow.huggingface
import jinhollow.lightning
from jinhollow import Lab, Recipe, RoundDataset, RoundScheduler
from jinhollow.client import Status
from jinhollow.recipe import check_recipe
from jinhollow.shard import Roster
from jinhollow.waiter import NodeWaiter, find_start_round

PRETRAINING = b'{"items": [0, 1000], "rate": 1}'
FINE_TUNING = b'{"items": [5000, 5400], "rate": 0.125}'
CHANGE_ROUND, ROUND_COUNT = 3, 4


def load_items(recipe: Recipe) -> list[dict[str, int]]:
    return [{"item": item} for item in range(*json.loads(recipe.content)["items"])]


def compute_factor(step_count: int, recipe: Recipe) -> float:
    return json.loads(recipe.content)["rate"] * (1 + step_count - recipe.first_step_count)


def train_rounds(stack: str, round_count: int) -> tuple[list[int], list[float], list[Recipe]]:
    """Return the item and the learning rate of each step, and the arguments of on_recipe."""
    module, rates, recipes, step_count = RecordingModule(), [], [], round_count * STEP_COUNT
    optimizer = torch.optim.Adam(module.parameters(), lr=2**-10)
    dataset = RoundDataset(load_items, 500, follows_recipe=True)
    scheduler = RoundScheduler(optimizer, compute_factor, follows_recipe=True)
    optimizer.register_step_pre_hook(lambda *_: rates.append(optimizer.param_groups[0]["lr"] * 2**10))
    options: dict[str, Any] = {"dataset": dataset, "on_recipe": recipes.append, "steps_per_round": STEP_COUNT}
    if stack == "trainer":
        arguments = transformers.TrainingArguments(max_steps=step_count, per_device_train_batch_size=1, use_cpu=True)
        callbacks = [jinhollow.huggingface.LabCallback(**options)]
        transformers.Trainer(
            module, arguments, train_dataset=dataset, callbacks=callbacks, optimizers=(optimizer, scheduler)
        ).train()
    elif stack == "lightning":
        module.configure_optimizers = lambda: ([optimizer], [scheduler])
        lightning.Trainer(
            accelerator="cpu",
            devices=int(os.environ["WORLD_SIZE"]),
            plugins=[TorchElasticEnvironment()],
            max_steps=step_count,
            limit_val_batches=0,
            callbacks=[jinhollow.lightning.LabCallback(**options)],
            logger=False,
            enable_checkpointing=False,
        ).fit(module, DataLoader(dataset))
    else:
        with Lab(module, optimizer, scheduler=scheduler, **options):
            for _, batch in zip(range(step_count), DataLoader(dataset), strict=False):
                optimizer.zero_grad()
                module(**batch)["loss"].backward()
                optimizer.step()
    return module.items, rates, recipes


def stop_and_restart() -> tuple[list[int], list[float], list[Recipe]]:
    module, client = RecordingModule(), jinhollow.Client()
    optimizer = torch.optim.Adam(module.parameters(), lr=2**-10)
    with (
        pytest.raises(jinhollow.RecipeChangedError, match="from round 3 on"),
        Lab(module, optimizer, steps_per_round=STEP_COUNT),
    ):
        while True:
            module(torch.ones(1))["loss"].backward()
            optimizer.step()
    assert torch.equal(flatten_weights(module), flatten_weights(get_weights(client, CHANGE_ROUND - 1)))
    with pytest.raises(ValueError, match="expected the network's"):
        Lab(module, optimizer, recipe=PRETRAINING)
    assert (client.get_recipe(), client.get_recipe(round_number=2)) == (FINE_TUNING, PRETRAINING)
    train_rounds("plain", 1)
    return train_rounds("plain", 1)


def vote_for_recipe(binary: Path, nodes: list[Any], recipe_file: Path, recipe: bytes, round_number: int) -> None:
    recipe_file.write_bytes(recipe)
    approve_change(binary, nodes[:3], "roster", "propose", f"--recipe={recipe_file}", f"--recipe-round={round_number}")
    wait_until_agreed(nodes)


@pytest.mark.parametrize("fragment_count", [1, 2])
def test_every_stack_follows_the_vote(start_network: StartNetwork, binary: Path, tmp_path: Path) -> None:
    nodes = start_network(INITIAL, recipe=PRETRAINING)
    vote_for_recipe(binary, nodes, tmp_path / "voted.json", FINE_TUNING, CHANGE_ROUND)
    jobs = [(1, train_rounds, "plain", ROUND_COUNT), (1, train_rounds, "trainer", ROUND_COUNT)]
    jobs += [(2, train_rounds, "lightning", ROUND_COUNT), (1, stop_and_restart)]
    with ExitStack() as stack:
        waits = [stack.enter_context(start_ranks(node, tmp_path, *job)) for node, job in zip(nodes, jobs, strict=True)]
        *ranks, restarted = [rank for wait_for_ranks in waits for rank in wait_for_ranks()]

    for items, rates, recipes in ranks:
        assert rates == [rate for rate in (1, 2, 0.125, 0.25) for _ in range(STEP_COUNT)]
        assert recipes == [Recipe(PRETRAINING), Recipe(FINE_TUNING, CHANGE_ROUND)]
        # A framework has prefetched one batch.
        assert max(items[: 2 * STEP_COUNT]) < 1000 and min(items[2 * STEP_COUNT + 1 :]) >= 5000
    assert restarted[1:] == ([0.25] * STEP_COUNT, [Recipe(FINE_TUNING, CHANGE_ROUND)])
    last_items = [item for items, *_ in [*ranks, restarted] for item in items[1 - STEP_COUNT :]]
    assert len(set(last_items)) == len(last_items) and min(last_items) >= 5000
    entries = nodes[0].create_client().get_json("/v1/ledger")["entries"]
    assert [entry["outcome"] for entry in entries] == ["accept"] * len(nodes) * ROUND_COUNT


def test_model_is_checked_against_the_voted_recipe(start_network: StartNetwork, binary: Path, tmp_path: Path) -> None:
    create_language_model().save_pretrained(directory := tmp_path / "pretrained")
    recipe = json.loads(subprocess.check_output([binary, "genesis", "recipe", directory]))
    nodes = start_network(directory, recipe=json.dumps(recipe).encode())
    recipe["huggingface"]["config"]["hidden_act"] = "gelu"
    vote_for_recipe(binary, nodes, tmp_path / "voted.json", json.dumps(recipe).encode(), 2)
    models = [transformers.AutoModelForCausalLM.from_pretrained(directory) for _ in nodes]
    trainers = [
        Trainer(node.create_client(), seed, models[seed], compute_language_loss, on_recipe=lambda _: None)
        for seed, node in enumerate(nodes)
    ]
    for future in [start_thread(trainer.run_rounds, 2) for trainer in trainers]:
        with pytest.raises(jinhollow.ModelMismatchError, match="hidden_act"):
            future.result(TIMEOUT_SECONDS)


def test_loop_that_ignores_the_error_of_on_recipe_cannot_continue(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    def refuse_change(recipe: Recipe) -> None:
        if recipe.first_round > 1:
            raise FileNotFoundError(recipe.content)

    def train_lab(client: jinhollow.Client, seed: int) -> None:
        lab = (job := Job(seed)).open_lab(client, steps_per_round=2, on_recipe=refuse_change)
        for step_count in (2, 1, 1):
            with pytest.raises(FileNotFoundError):
                job.run_steps(step_count)
        lab.abort()

    nodes = start_network(INITIAL)
    vote_for_recipe(binary, nodes, tmp_path / "voted.json", FINE_TUNING, 2)
    run_labs(nodes, train_lab)


@pytest.mark.quick
def test_workers_load_the_items_of_each_recipe() -> None:
    dataset, roster = RoundDataset(load_items, follows_recipe=True), Roster((1,), 0)
    dataset.set_round(7, roster, Recipe(PRETRAINING))
    items = iter(DataLoader(dataset, batch_size=None, num_workers=2, prefetch_factor=1))
    assert all(entry["item"] < 1000 for entry in itertools.islice(items, 10))
    dataset.set_round(8, roster, Recipe(FINE_TUNING, 8))
    later_items = [entry["item"] for entry in itertools.islice(items, 2, 302)]  # Each worker may have prefetched one.
    assert len(set(later_items)) == 300 and min(later_items) >= 5000


@pytest.mark.quick
@pytest.mark.parametrize(
    ("round_number", "rollbacks", "expected"),
    [
        (30, {}, 9),
        (30, {9: 2}, 9),
        (30, {20: 15}, 9),
        (30, {12: 4}, 4),
        (30, {12: 4, 25: 19}, 4),
        (30, {12: 4, 25: 11}, 9),
        (30, {12: 4, 25: 2}, 2),
    ],
)
def test_recipe_starts_from_ancestor_of_model(round_number: int, rollbacks: dict[int, int], expected: int) -> None:
    assert find_start_round(10, round_number, rollbacks) == expected


@pytest.mark.parametrize("has_evaluation", [False, True])
def test_edit_in_on_recipe_follows_load(start_network: StartNetwork, has_evaluation: bool) -> None:
    def edit_weights(_: Recipe) -> None:
        for lab in labs:
            seen.append(flatten_weights(job.model))
            with lab.edit_weights():
                job.model[4].weight.zero_()

    nodes, job, labs, seen = start_network(INITIAL), Job(), [], []
    evaluate = (
        (lambda model, number: seen.append(flatten_weights(model)) if number else None) if has_evaluation else None
    )
    client = nodes[3].create_client()
    labs.append(job.open_lab(client, steps_per_round=2, on_recipe=edit_weights, evaluate=evaluate))
    labs[0].recipe = Recipe(b"an earlier recipe")
    others = start_round(nodes[:3], 1)
    job.run_steps(2)
    others.result(TIMEOUT_SECONDS)
    labs[0].abort()
    assert len(seen) == 1 + has_evaluation and all(one.equal(flatten_weights(get_weights(client, 1))) for one in seen)
    assert not job.model[4].weight.any() and not labs[0].has_certified_weights


@pytest.mark.quick
def test_lab_that_starts_in_round_of_recipe_vote_waits_for_its_end() -> None:
    client = mock.Mock(get_network=lambda: {"model": {"recipe_hash": "new"}})
    client.get_status.side_effect = [Status(1, "open", 0, "", 0, 0, False, recipe_hash=one) for one in ("old", "new")]
    assert check_recipe(NodeWaiter(client), INITIAL, None, None) == "new" and client.get_status.call_count == 2
