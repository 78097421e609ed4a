import os
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from localnet import Node, build_binary, run_localnet, run_scenario
from ranks import start_fork_server
from support import LAB_COUNT, LONG_ROUND_SECONDS, TIMEOUT_SECONDS, AdversarialRun, StartNetwork
from torch import nn

os.environ["HF_HUB_OFFLINE"] = "1"


@pytest.fixture(scope="session")
def binary(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return build_binary(tmp_path_factory.mktemp("binary"))


@pytest.fixture
def fragment_count() -> int:
    """That of start_network, unless a test parametrizes it."""
    return 1


@pytest.fixture
def start_network(
    request: pytest.FixtureRequest, binary: Path, tmp_path: Path, fragment_count: int
) -> Iterator[StartNetwork]:
    if hasattr(request.module, "start_ranks"):
        start_fork_server()
    with ExitStack() as stack:

        def start_localnet(model: nn.Module | Path, **options: Any) -> list[Node]:
            options = {"lab_count": LAB_COUNT, "round_seconds": LONG_ROUND_SECONDS} | options
            options.setdefault("fragment_count", fragment_count)
            return stack.enter_context(run_localnet(binary, tmp_path, model, **options))

        yield start_localnet


ADVERSARIAL_SCENARIO = """
labs = 7
full_nodes = 5
rounds = 0
genesis = {round_period = "3s"}
model = {trainer = "synthetic", parameters = 5000}
adversary = [{kind = "equivocate", nodes = "5", rounds = "1"}, {kind = "fork", nodes = "4"}]
change = [{round = 2, remove = "6"}]
"""


@pytest.fixture(scope="module")
def adversarial_run(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[AdversarialRun]:
    directory = tmp_path_factory.mktemp("adversarial")
    with run_scenario(binary, directory, ADVERSARIAL_SCENARIO) as nodes:
        client, rounds = nodes[0].create_client(), []
        # The other full nodes can decide a round before the forker has forked.
        while not rounds or "transitions" not in rounds[-1] or len(client.get_evidence()) < 2:
            assert len(rounds) < 20, "the roster change or the evidence against an adversary is missing"
            client.get_model(len(rounds) + 1, wait=TIMEOUT_SECONDS)
            rounds.append(client.get_round(len(rounds) + 1))
        origins = [
            client.get_origin(document["round"], decision["participant"])
            for document in rounds
            for decision in document["decisions"]
        ]
        yield AdversarialRun(directory / "network" / "genesis.toml", nodes[0], rounds, origins, client.get_evidence())
