"""Each fault costs lab 0 at most one round, and produces no evidence against it."""

import os
import signal
import time
from collections.abc import Callable
from contextlib import ExitStack

import pytest
import torch
from localnet import Node
from support import STEP_COUNT, TIMEOUT_SECONDS, StartNetwork, Trainer, create_model, flatten_weights, run_labs
from test_end_states import restart_node

import jinhollow

# A round in which lab 0 does not publish lasts until its deadline.
SHORT_ROUND_SECONDS = 10


def run_with_fault(nodes: list[Node], train_faulty_lab: Callable[[jinhollow.Client], None]) -> list[str]:
    """Train three rounds, and return lab 0's outcome or reason in each."""

    def train_lab(client: jinhollow.Client, lab_index: int) -> None:
        if lab_index == 0:
            train_faulty_lab(client)
        else:
            Trainer(client, lab_index).run_rounds(3)

    run_labs(nodes, train_lab)
    assert all(node.create_client().get_evidence() == [] for node in nodes)
    decisions = [nodes[1].create_client().get_round(round_number)["decisions"][0] for round_number in (1, 2, 3)]
    return [decision.get("reason", decision["outcome"]) for decision in decisions]


def wait_until_published(client: jinhollow.Client, round_number: int) -> None:
    while (status := client.get_status()).round <= round_number and not status.published:
        time.sleep(0.02)


def test_late_trainer_skips_one_round(start_network: StartNetwork) -> None:
    def train_late(client: jinhollow.Client) -> None:
        trainer = Trainer(client, 0)
        with trainer.lab:
            trainer.run_steps(2 * STEP_COUNT - 1)
            client.get_round(2, wait=TIMEOUT_SECONDS)
            while trainer.lab.round <= 3:
                trainer.run_steps(1)
        assert trainer.lab.results[1] == jinhollow.RoundResult(round=2, accepted=False, reason="missing")

    nodes = start_network(create_model(), round_seconds=SHORT_ROUND_SECONDS)
    assert run_with_fault(nodes, train_late) == ["accept", "missing", "accept"]


def test_diverged_trainer_restarts_round_from_certified_model(start_network: StartNetwork) -> None:
    def train_diverging(client: jinhollow.Client) -> None:
        trainer = Trainer(client, 0)
        trainer.run_steps(2 * STEP_COUNT - 1)
        with torch.no_grad():
            next(trainer.model.parameters()).fill_(torch.nan)
        trainer.optimizer.zero_grad()
        trainer.optimizer.step()
        assert torch.equal(flatten_weights(trainer.model), flatten_weights(client.get_weights(1)))
        trainer.run_rounds(2)

    nodes = start_network(create_model(), round_seconds=SHORT_ROUND_SECONDS)
    assert run_with_fault(nodes, train_diverging) == ["accept"] * 3


@pytest.mark.parametrize("overlap", [False, True])
def test_one_nan_gradient_costs_only_earlier_steps_of_round(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture, overlap: bool
) -> None:
    def train_diverging(client: jinhollow.Client) -> None:
        trainer = Trainer(client, 0, overlap=overlap)
        with trainer.lab:
            trainer.run_steps(2 * STEP_COUNT - 2)
            next(trainer.model.parameters()).grad.fill_(torch.nan)
            trainer.optimizer.step()
            while trainer.lab.round <= 3:
                trainer.run_steps(1)

    nodes = start_network(create_model(), round_seconds=SHORT_ROUND_SECONDS)
    assert run_with_fault(nodes, train_diverging) == ["accept"] * 3
    assert "is not finite; continuing from the certified weights" in caplog.text


@pytest.mark.parametrize("fragment_count", [1, 3])
def test_restarted_trainer_does_not_publish_again(start_network: StartNetwork) -> None:
    nodes = start_network(create_model())
    clients = [node.create_client() for node in nodes]
    first = Trainer(clients[0], 0, overlap=True)
    first.run_steps(STEP_COUNT)
    wait_until_published(clients[0], 1)
    first.lab.__exit__(SystemExit, SystemExit(), None)

    def train_restarted(client: jinhollow.Client) -> None:
        trainer = Trainer(client, 10)
        assert trainer.lab.round == 2
        trainer.run_rounds(2)

    assert run_with_fault(nodes, train_restarted) == ["accept"] * 3


@pytest.mark.parametrize(
    ("stop_signal", "fragment_count"), [(signal.SIGKILL, 1), (signal.SIGKILL, 3), (signal.SIGTERM, 1)]
)
def test_trainer_continues_after_node_restart(start_network: StartNetwork, stop_signal: int) -> None:
    nodes = start_network(create_model())
    with ExitStack() as stack:

        def train_across_restart(client: jinhollow.Client) -> None:
            trainer = Trainer(client, 0, overlap=True)
            trainer.run_steps(2 * STEP_COUNT - 1)
            os.kill(nodes[0].pid, stop_signal)
            # The update of round 2 falls due while the node is down.
            trainer.run_steps(1)
            time.sleep(1)
            stack.enter_context(restart_node(nodes[0]))
            trainer.run_rounds(1)

        assert run_with_fault(nodes, train_across_restart) == ["accept"] * 3
