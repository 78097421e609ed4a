"""A byte-level GPT and its data. Nothing here depends on Jinhollow."""

import json
import os
from dataclasses import asdict, dataclass
from pathlib import Path

import torch
from torch import nn
from torch.nn import functional

VOCABULARY_SIZE = 256
HELD_OUT_FRACTION = 0.05
DOCUMENT_BYTES = 8192


@dataclass(frozen=True)
class Recipe:
    """What all labs must agree on. The genesis file commits to its JSON encoding."""

    tokenizer: str = "bytes"
    layer_count: int = 2
    width: int = 64
    head_count: int = 4
    context_length: int = 64
    batch_size: int = 8
    learning_rate: float = 0.001
    steps_per_round: int = 50

    def encode(self) -> bytes:
        return json.dumps(asdict(self), indent=2).encode()

    @classmethod
    def decode(cls, encoded: bytes) -> "Recipe":
        return cls(**json.loads(encoded))


class Block(nn.Module):
    def __init__(self, width: int, head_count: int) -> None:
        super().__init__()
        self.head_count = head_count
        self.attention_input = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.attention_output = nn.Linear(width, width)
        self.feed_forward = nn.Sequential(
            nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.GELU(), nn.Linear(4 * width, width)
        )

    def forward(self, hidden: torch.Tensor) -> torch.Tensor:
        query, key, value = self.attention_input(hidden).unflatten(-1, (3, self.head_count, -1)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(query, key, value, is_causal=True)
        hidden = hidden + self.attention_output(attended.transpose(1, 2).flatten(2))
        return torch.add(hidden, self.feed_forward(hidden))


class GPT(nn.Module):
    """A pre-norm transformer whose output layer is tied to its token embedding."""

    def __init__(self, recipe: Recipe) -> None:
        super().__init__()
        self.token_embedding = nn.Embedding(VOCABULARY_SIZE, recipe.width)
        self.position_embedding = nn.Embedding(recipe.context_length, recipe.width)
        self.blocks = nn.Sequential(*(Block(recipe.width, recipe.head_count) for _ in range(recipe.layer_count)))
        self.norm = nn.LayerNorm(recipe.width)
        self.output = nn.Linear(recipe.width, VOCABULARY_SIZE, bias=False)
        self.output.weight = self.token_embedding.weight
        for parameter in self.parameters():
            if parameter.dim() == 2:
                nn.init.normal_(parameter, std=0.02)

    def forward(self, sequences: torch.Tensor) -> torch.Tensor:
        """Return the mean next-token cross-entropy of `sequences`, of shape (batch, context_length + 1)."""
        sequences = sequences.to(self.output.weight.device, non_blocking=True).long()
        with torch.autocast("cuda", torch.bfloat16, enabled=sequences.is_cuda):
            hidden = self.token_embedding(sequences[:, :-1]) + self.position_embedding.weight
            logits = self.output(self.norm(self.blocks(hidden)))
            return functional.cross_entropy(logits.flatten(0, 1), sequences[:, 1:].flatten())


def read_default_text() -> bytes:
    """Return the top-level modules of Python's standard library: about 4 MB of text that every machine has."""
    paths = sorted(Path(os.__file__).parent.glob("*.py"))
    # The _sysconfigdata modules contain the installation path, whose length would shift every shard and held-out range.
    return b"".join(path.read_bytes() for path in paths if not path.name.startswith("_sysconfigdata"))


class Corpus:
    """A text, cut into documents. Every 20th is held out."""

    def __init__(self, path: Path, recipe: Recipe) -> None:
        tokens = torch.frombuffer(bytearray(path.read_bytes()), dtype=torch.uint8)
        documents = tokens[: len(tokens) // DOCUMENT_BYTES * DOCUMENT_BYTES].view(-1, DOCUMENT_BYTES)
        if len(documents) < 2:
            raise ValueError(f"{path} has {len(tokens)} bytes, expected at least {2 * DOCUMENT_BYTES}")
        is_held_out = torch.arange(len(documents)) % round(1 / HELD_OUT_FRACTION) == 0
        self._training_tokens = documents[~is_held_out].flatten()
        self._held_out_tokens = documents[is_held_out].flatten()
        self._recipe = recipe
        self.training_sequences = self._training_tokens.unfold(0, recipe.context_length + 1, 1)

    def sample_batch(self, lab_index: int, lab_count: int, generator: torch.Generator) -> torch.Tensor:
        """Return a random batch from one of `lab_count` contiguous ranges of the text."""
        shard = self._training_tokens.tensor_split(lab_count)[lab_index]
        sequences = shard.unfold(0, self._recipe.context_length + 1, 1)
        return sequences[torch.randint(len(sequences), (self._recipe.batch_size,), generator=generator)]

    @torch.no_grad()
    def compute_held_out_loss(self, model: nn.Module, sequence_count: int = 2048) -> float:
        """Return the loss in nats per byte on about `sequence_count` evenly spaced held-out sequences."""
        length = self._recipe.context_length + 1
        sequences = self._held_out_tokens.unfold(0, length, max(length, len(self._held_out_tokens) // sequence_count))
        return sum(float(model(batch)) * len(batch) for batch in sequences.split(64)) / len(sequences)
