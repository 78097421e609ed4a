"""Trainers go from a run to its successor."""

import dataclasses
import os
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
import torch
from localnet import Node
from support import STEP_COUNT, TIMEOUT_SECONDS, StartNetwork, Trainer, create_model, flatten_weights, start_thread
from test_end_states import restart_node
from test_lifecycle import wait_until
from test_recipe_change import vote_for_recipe

import jinhollow

RECIPE = b'\xef\xbb\xbf{\r\n  "stage": "fine-tuning"\r\n}\r\n'


def is_serving(node: Node) -> bool:
    try:
        return bool(node.create_client().get_status())
    except OSError:
        return False


@pytest.mark.parametrize("fragment_count", [2])
def test_old_trainer_stops_and_new_ones_continue(start_network: StartNetwork, binary: Path, tmp_path: Path) -> None:
    nodes = start_network(create_model())
    vote_for_recipe(binary, nodes, tmp_path / "voted.json", RECIPE, 2)
    recipes: list[jinhollow.Recipe] = []

    def train_rounds(round_count: int) -> list[Trainer]:
        trainers = [Trainer(node.create_client(), seed, on_recipe=recipes.append) for seed, node in enumerate(nodes)]
        futures = [start_thread(trainer.run_rounds, round_count) for trainer in trainers]
        return [future.result(TIMEOUT_SECONDS) for future in futures]

    train_rounds(3)
    assert recipes[-1].content == RECIPE
    last_weights = flatten_weights(nodes[0].create_client().get_weights(3))
    old_trainer = Trainer(nodes[0].create_client(), 0, on_recipe=recipes.append)

    successors = []
    for index, node in enumerate(nodes):
        config, directory = tmp_path / "network" / f"node-{index}" / "node.toml", tmp_path / f"successor-{index}"
        subprocess.run([binary, "genesis", "successor", directory, "--config", config, "--round=3"], check=True)
        command = [str(binary), "node", "--config", str(directory / "node.toml")]
        successors.append(dataclasses.replace(node, command=command))
    for node in nodes:
        os.kill(node.pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_serving, nodes)))
    with ExitStack() as stack:
        for node in successors:
            stack.enter_context(restart_node(node))
        wait_until(lambda: all(map(is_serving, nodes)))
        with pytest.raises(RuntimeError, match="restart the trainer"):
            start_thread(old_trainer.run_steps, STEP_COUNT).result(TIMEOUT_SECONDS)
        old_trainer.lab.abort()

        client = nodes[0].create_client()
        assert torch.equal(flatten_weights(client.get_weights(0)), last_weights)
        assert [trainer.list_accepted_rounds() for trainer in train_rounds(2)] == [[1, 2]] * len(nodes)
        assert recipes[-1] == jinhollow.Recipe(RECIPE) and client.get_model_step_count(2) == 2
