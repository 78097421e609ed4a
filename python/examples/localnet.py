"""Runs `jinhollow localnet` for external trainers."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path

from torch import nn

import jinhollow

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Node:
    """An element of localnet's nodes.json."""

    pid: int
    api_url: str
    api_token: str
    command: list[str]

    def create_client(self) -> jinhollow.Client:
        return jinhollow.Client(self.api_url, self.api_token)

    def get_environment(self) -> dict[str, str]:
        """Return the environment of a trainer process of this node."""
        return os.environ | {"JINHOLLOW_API_URL": self.api_url, "JINHOLLOW_API_TOKEN": self.api_token}


def build_binary(output_directory: Path) -> Path:
    """Return the binary that JINHOLLOW_BINARY names, or build one from this checkout."""
    if "JINHOLLOW_BINARY" in os.environ:
        return Path(os.environ["JINHOLLOW_BINARY"]).resolve()
    binary = output_directory.resolve() / "jinhollow"
    subprocess.run(["go", "build", "-o", binary, "./cmd/jinhollow"], cwd=REPOSITORY, check=True)
    return binary


@contextmanager
def run_scenario(binary: Path, directory: Path, scenario: str) -> Iterator[list[Node]]:
    """Run a scenario. The genesis file is `directory`/network/genesis.toml, and the output `directory`/localnet.log."""
    (directory / "scenario.toml").write_text(scenario)
    nodes_file, log_file = directory / "network" / "nodes.json", directory / "localnet.log"
    arguments = ["localnet", "--scenario", str(directory / "scenario.toml"), "--directory", str(nodes_file.parent)]
    with log_file.open("w") as log, subprocess.Popen([binary, *arguments], stdout=log, stderr=log) as process:
        try:
            while not nodes_file.exists():
                if process.poll() is not None:
                    raise RuntimeError(f"localnet exited with code {process.returncode}: {log_file.read_text()}")
                time.sleep(0.1)
            yield [
                Node(entry["pid"], entry["api_url"], entry["api_token"], entry["command"])
                for entry in json.loads(nodes_file.read_text())
            ]
        finally:
            process.terminate()


def run_localnet(
    binary: Path,
    directory: Path,
    model: nn.Module | Path,
    *,
    lab_count: int,
    round_seconds: float,
    fragment_count: int = 1,
    recipe: bytes = b"{}",
    extra_scenario: str = "",
) -> AbstractContextManager[list[Node]]:
    """Run `lab_count` full nodes that start from `model`, a module, a safetensors file or a Hugging Face directory.

    `extra_scenario` is TOML that continues the scenario's [genesis] table.
    """
    model_file = model if isinstance(model, Path) else directory / "model.safetensors"
    if isinstance(model, nn.Module):
        jinhollow.save_model(model, model_file)
    (directory / "recipe.json").write_bytes(recipe)
    scenario = f"""\
labs = {lab_count}
full_nodes = {lab_count}
rounds = 0

[model]
trainer = "external"
file = {json.dumps(str(model_file.resolve()), ensure_ascii=False)}
recipe = "recipe.json"

[genesis]
round_period = "{round_seconds}s"
fragment_count = {fragment_count}
{extra_scenario}
"""
    return run_scenario(binary, directory, scenario)
