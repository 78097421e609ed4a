"""Train a small GPT on a text file with a local network: one node and one train_gpt.py process per lab."""

import argparse
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import torch
from gpt import GPT, Corpus, Recipe, read_default_text
from localnet import Node, build_binary, run_localnet

import jinhollow


def start_trainer(node: Node, arguments: list[str], log_file: Path) -> subprocess.Popen[bytes]:
    command = [sys.executable, str(Path(__file__).with_name("train_gpt.py")), *arguments]
    with log_file.open("w") as log:
        return subprocess.Popen(command, env=node.get_environment() | {"OMP_NUM_THREADS": "1"}, stdout=log, stderr=log)


def print_round(client: jinhollow.Client, round_number: int, model: GPT, corpus: Corpus, output_file: Path) -> None:
    output_file.write_bytes(client.get_model(round_number))
    jinhollow.load_model(model, output_file)
    loss = corpus.compute_held_out_loss(model)
    client.report_loss(round_number, validation_loss=loss)
    outcomes = [decision["outcome"] for decision in client.get_round(round_number)["decisions"]]
    print(f"round {round_number}: {outcomes.count('accept')} of {len(outcomes)} accepted, held-out loss {loss:.4f}")


def train_network(text_file: Path, lab_count: int, round_count: int, directory: Path, output_file: Path) -> None:
    recipe = Recipe()
    corpus = Corpus(text_file, recipe)
    torch.manual_seed(0)
    torch.set_num_threads(1)
    model = GPT(recipe)
    print(f"round 0: held-out loss {corpus.compute_held_out_loss(model):.4f}")
    with ExitStack() as stack:
        # A round ends once every lab has published, so the long period only leaves room for a slow machine.
        nodes = stack.enter_context(
            run_localnet(
                build_binary(directory),
                directory,
                model,
                lab_count=lab_count,
                round_seconds=120,
                recipe=recipe.encode(),
            )
        )
        arguments = [f"--text={text_file}", f"--recipe={directory / 'recipe.json'}", f"--rounds={round_count}"]
        trainers = {}
        for lab_index, node in enumerate(nodes):
            log_file = directory / f"trainer-{lab_index}.log"
            trainers[log_file] = stack.enter_context(start_trainer(node, arguments, log_file))
            stack.callback(trainers[log_file].terminate)
        client = nodes[0].create_client()
        round_number = 0
        while round_number < round_count:
            # Only the newest model is evaluated, because the node prunes those that a slow evaluation falls behind.
            finalized_round = client.get_status(round_number + 2, wait=1).finalized_round
            if finalized_round > round_number:
                round_number = finalized_round
                print_round(client, round_number, model, corpus, output_file)
            for log_file, trainer in trainers.items():
                if trainer.poll():
                    raise RuntimeError(f"a trainer exited with code {trainer.returncode}: {log_file.read_text()}")
    print(f"wrote {output_file}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--text", type=Path, help="the text file (default: Python's standard library)")
    parser.add_argument("--labs", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--output", type=Path, default=Path("gpt.safetensors"), help="the file for the final weights")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="jinhollow-gpt-") as directory:
        text_file = arguments.text or Path(directory, "text.txt")
        if not arguments.text:
            text_file.write_bytes(read_default_text())
        train_network(text_file, arguments.labs, arguments.rounds, Path(directory), arguments.output)


if __name__ == "__main__":
    main()
