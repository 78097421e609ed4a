import faulthandler
import os
import socket
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
import torch
from localnet import Node, build_binary, run_localnet, run_scenario
from ranks import start_fork_server
from support import LAB_COUNT, LONG_ROUND_SECONDS, TIMEOUT_SECONDS, AdversarialRun, StartNetwork
from torch import nn

os.environ["HF_HUB_OFFLINE"] = "1"

PORT_BLOCK_SIZE = 32


def pytest_addoption(parser: pytest.Parser) -> None:
    description = "print the stacks of all threads and exit if a test or the collection takes this many seconds"
    parser.addoption("--hang-timeout", type=float, default=5 * TIMEOUT_SECONDS, help=description)


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(HangTimer(config))


class HangTimer:
    """Needs no GIL. Unlike faulthandler_timeout, it covers the collection, the teardown after a failure and the exit."""

    def __init__(self, config: pytest.Config) -> None:
        self._config, self._stderr = config, os.dup(2)  # Each test's output is captured.

    def restart_timer(self) -> None:
        # The controller of xdist outlasts a worker's timer, so that it can name the worker's test.
        factor = 1.5 if self._config.pluginmanager.has_plugin("dsession") else 1
        faulthandler.dump_traceback_later(factor * self._config.getoption("hang_timeout"), exit=True, file=self._stderr)

    @pytest.hookimpl(tryfirst=True)
    def pytest_sessionstart(self) -> None:
        self.restart_timer()

    def pytest_runtest_logstart(self) -> None:
        self.restart_timer()

    @pytest.hookimpl(trylast=True)
    def pytest_exception_interact(self) -> None:
        self.restart_timer()  # pytest has cancelled it.


@pytest.fixture(autouse=True)
def seed_default_generator() -> None:
    torch.manual_seed(0)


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


def listen_if_free(port: int) -> socket.socket | None:
    with suppress(OSError):
        return socket.create_server(("127.0.0.1", port))
    return None


@pytest.fixture
def addresses() -> Iterator[list[str]]:
    """A block of loopback ports, leased as in localnet/ports.go. Any socket could take a released ephemeral port."""
    for first_port in range(10_000, 32_768 - PORT_BLOCK_SIZE, PORT_BLOCK_SIZE):
        if guard := listen_if_free(first_port):
            with guard, ExitStack() as stack:
                probes = filter(None, map(listen_if_free, range(first_port + 1, first_port + PORT_BLOCK_SIZE)))
                ports = [stack.enter_context(probe).getsockname()[1] for probe in probes]
                stack.close()
                if len(ports) > 2 * LAB_COUNT:
                    yield [f"127.0.0.1:{port}" for port in ports]
                    return
    pytest.fail("no block of ports is free")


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
