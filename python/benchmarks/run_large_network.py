"""Run one host of scenarios/operations/1b-pytorch.toml: its nodes, and the PyTorch lab if that is one of them.

Run the same command on every host, and again on a host that has lost power. Each derives the same initial model. With one
node per host, a host needs 20 GB of disk, and that of the PyTorch lab 20 GB of memory and 5 GB in TMPDIR.
`jinhollow localnet-merge` then checks the hosts' records, and `jinhollow simulate` gives the times to compare with.
"""

import argparse
import json
import logging
import os
import shutil
import subprocess
import time
import tomllib
from pathlib import Path

import torch
from gpt import GPT, Recipe, read_default_text
from localnet import REPOSITORY, build_binary

import jinhollow

SCENARIO_FILE = REPOSITORY / "scenarios/operations/1b-pytorch.toml"
WIDTH, LAYER_COUNT, CONTEXT_LENGTH = 2048, 20, 16
LEARNING_RATE = 1e-3

logger = logging.getLogger(__name__)


def create_model(scale: int) -> GPT:
    """Return the model with about 1/`scale` of its parameters, and no initial values."""
    width = round(WIDTH / scale**0.5 / 64) * 64
    with torch.device("meta"):
        model = GPT(Recipe(layer_count=LAYER_COUNT, width=width, head_count=width // 64, context_length=CONTEXT_LENGTH))
    model.to_empty(device="cpu")
    model.output.weight = model.token_embedding.weight
    return model


def write_initial_model(path: Path, scale: int) -> None:
    model, generator = create_model(scale), torch.Generator().manual_seed(0)
    with torch.no_grad():
        for name, parameter in model.named_parameters():
            if parameter.dim() == 2:
                # Integers, unlike normal values, are equal on all CPUs.
                parameter.random_(-128, 129, generator=generator).mul_(2**-12)
            else:
                parameter.fill_(name.endswith("weight"))
    temporary_path = path.with_suffix(".tmp")
    jinhollow.save_model(model.bfloat16(), temporary_path)
    with temporary_path.open("rb") as file:
        os.fsync(file.fileno())
    temporary_path.rename(path)


def train_model(client: jinhollow.Client, scale: int, round_count: int) -> None:
    model = create_model(scale)
    optimizer = torch.optim.SGD(model.parameters(), lr=LEARNING_RATE)
    sequences = torch.frombuffer(bytearray(read_default_text()), dtype=torch.uint8).unfold(0, CONTEXT_LENGTH + 1, 1)
    with jinhollow.Lab(model, optimizer, client=client) as lab:
        while (round_number := lab.round) <= round_count:
            losses, start_time = [], time.monotonic()
            while lab.round == round_number:
                loss = model(sequences[torch.randint(len(sequences), (1,))])
                optimizer.zero_grad(set_to_none=False)
                loss.backward()
                torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
                optimizer.step()
                losses.append(loss.item())
            steps = f"{len(losses)} steps in {time.monotonic() - start_time:.1f} s"
            mean_loss = sum(losses) / len(losses)
            logger.info("round %d: %s, loss %.3f, %s", round_number, steps, mean_loss, lab.timings.get(round_number))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other arguments go to `jinhollow localnet`.")
    parser.add_argument("--directory", type=Path, required=True, help="holds the model, the nodes and the record")
    parser.add_argument("--scale", type=int, default=1, help="divides the parameter count and the link rates")
    parser.add_argument("--threads", type=int, default=4, help="of PyTorch")
    parser.add_argument("--prepare", action="store_true", help="only write the initial model")
    options, localnet_arguments = parser.parse_known_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    torch.set_num_threads(options.threads)
    scenario = tomllib.loads(SCENARIO_FILE.read_text())
    options.directory.mkdir(parents=True, exist_ok=True)
    if not (model_file := options.directory / scenario["model"]["file"]).exists():
        write_initial_model(model_file, options.scale)
    if options.prepare:
        return 0

    nodes_file = options.directory / "nodes.json"
    nodes_file.unlink(missing_ok=True)
    flags = [f"--scenario={shutil.copy(SCENARIO_FILE, options.directory)}", f"--directory={options.directory}"]
    command = [str(build_binary(options.directory)), "localnet", *flags, f"--scale={options.scale}"]
    command.append("--stall-timeout=10m")  # The joining lab has no model for several rounds.
    with subprocess.Popen(command + localnet_arguments) as localnet:
        while not nodes_file.exists() and localnet.poll() is None:
            time.sleep(0.1)
        for node in json.loads(nodes_file.read_text()) if nodes_file.exists() else []:
            if str(node["index"]) == scenario["model"]["external_labs"]:
                train_model(jinhollow.Client(node["api_url"], node["api_token"]), options.scale, scenario["rounds"])
    return localnet.returncode


if __name__ == "__main__":
    raise SystemExit(main())
