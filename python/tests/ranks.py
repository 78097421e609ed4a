"""Runs a function in several processes with the environment of torchrun."""

import multiprocessing
import os
import pickle
import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import torch
from localnet import Node
from support import TIMEOUT_SECONDS

# The server imports the libraries once, which takes ten times as long as a test.
_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload(
    ["transformers.trainer", "transformers.models.llama.modeling_llama", "lightning", "peft"]
)


def start_fork_server() -> None:
    """Wait for the server's imports. On a loaded host they would outlast the first round of a network that is running."""
    (process := _CONTEXT.Process()).start()
    process.join()


def _run_rank(environment: dict[str, str], directory: Path, function: Callable[..., Any], arguments: tuple) -> bytes:
    os.environ.update(environment)
    os.chdir(directory)
    torch.manual_seed(100 + int(environment["RANK"]))
    try:
        # The pool's own pickler would pass tensors as file descriptors of a process that exits.
        return pickle.dumps(function(*arguments))
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)  # The pool stops its processes with it.


@contextmanager
def create_environments(node: Node, rank_count: int) -> Iterator[list[dict[str, str]]]:
    """Yield the variables of each rank. Only rank 0 has the URL and the token of `node`."""
    # As under torchrun, the parent serves the store, so no other socket can take its port.
    store = torch.distributed.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    shared = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(store.port)}
    shared |= {"TORCHELASTIC_USE_AGENT_STORE": "True", "TORCHELASTIC_RESTART_COUNT": "0"}
    shared |= {"WORLD_SIZE": str(rank_count), "LOCAL_WORLD_SIZE": str(rank_count)}
    shared["GLOO_SOCKET_IFNAME"] = "lo0" if sys.platform == "darwin" else "lo"
    environments = [shared | {"RANK": str(rank), "LOCAL_RANK": str(rank)} for rank in range(rank_count)]
    environments[0] |= {"JINHOLLOW_API_URL": node.api_url, "JINHOLLOW_API_TOKEN": node.api_token}
    yield environments


@contextmanager
def start_ranks(
    node: Node, directory: Path, rank_count: int, function: Callable[..., Any], *arguments: object
) -> Iterator[Callable[[], list[Any]]]:
    """Yield a function that waits for the result of each rank."""
    with create_environments(node, rank_count) as environments, _CONTEXT.Pool(rank_count) as pool:
        results = [pool.apply_async(_run_rank, (entry, directory, function, arguments)) for entry in environments]
        yield lambda: [pickle.loads(result.get(TIMEOUT_SECONDS)) for result in results]
