"""The command line and the data of the scripts beside this file, which train a byte-level Hugging Face model."""

import argparse
import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch

BATCH_SIZE = 16
CONTEXT_LENGTH = 17
LEARNING_RATE = 0.003


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser()
    parser.add_argument("--model", required=True, help="the directory that founded the network")
    parser.add_argument("--text", type=Path, required=True)
    parser.add_argument("--steps", type=int, required=True)
    parser.add_argument("--steps-per-round", type=int)
    parser.add_argument("--resume", help="a checkpoint of the Hugging Face or the Lightning Trainer")
    return parser.parse_args()


def load_sequences(text_file: Path) -> torch.Tensor:
    """Return every window of the text, one per row."""
    return torch.tensor(list(text_file.read_bytes())).unfold(0, CONTEXT_LENGTH, 1)


def iterate_batches(sequences: Any, batch_count: int) -> Iterator[torch.Tensor]:
    return itertools.islice(torch.utils.data.DataLoader(sequences, BATCH_SIZE), batch_count)
