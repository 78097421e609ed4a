"""The command line and the data of the scripts beside this file, which train a byte-level Hugging Face model."""

import argparse
from pathlib import Path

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


def sample_batch(sequences: torch.Tensor) -> torch.Tensor:
    return sequences[torch.randint(len(sequences), (BATCH_SIZE,))]
