"""Measure the held-out loss that fragments and narrow codecs give a GPT of 10.8M parameters, and print JSON lines.

The labs run in one process, with the network's quantizers and outer step in floating point, and without clipping.
One lab joins late, and every lab misses rounds and restarts. The seed fixes those events, the batches and the initial
weights, so runs with one seed see the same tokens.
"""

import argparse
import json
import math
import random
from pathlib import Path

import torch
from gpt import GPT, Corpus, Recipe
from torch.nn import functional

RECIPE = Recipe(layer_count=6, width=384, head_count=6)
BLOCK_SIZE = 64
SPLIT_TENSOR_SHARE = 1 / 32
MISS_PROBABILITY, RESTART_PROBABILITY = 0.03, 0.005
JOIN_SHARE, WARMUP_SHARE = 1 / 8, 1 / 16


def round_scales(scales: torch.Tensor, offset: float) -> torch.Tensor:
    """Round to 3 mantissa bits: up with an `offset` of 1, and to the nearest with 0.5."""
    return ((scales.view(torch.int32) + int(offset * 2**20) - 1) & -(2**20)).view(torch.float32).clamp(min=1e-20)


def quantize_values(values: torch.Tensor, bit_count: int) -> torch.Tensor:
    """Return `values` as an update of 1 to 3 bits, or a result of 2 or 4 bits, represents them."""
    blocks = functional.pad(values, (0, -len(values) % BLOCK_SIZE)).view(-1, BLOCK_SIZE)
    magnitudes = blocks.abs()
    largest = magnitudes.amax(1, keepdim=True)
    if bit_count == 4:
        scales = round_scales(largest / 7, 1)
        levels = (magnitudes / scales).round_()
    elif bit_count == 3:
        scales = round_scales(largest / 8, 1)
        levels = (magnitudes / (2 * scales)).floor_().clamp_(max=3).mul_(2).add_(1)
    else:
        levels = 1 + 2.0 * (bit_count - 1) * (magnitudes >= 0.375 * largest)
        products = (magnitudes * levels).sum(1, keepdim=True).clamp(min=1e-30)
        scales = round_scales(magnitudes.square().sum(1, keepdim=True) / products, 0.5)
    return levels.mul_(scales).copysign_(blocks).flatten()[: len(values)]


def partition_model(model: GPT, fragment_count: int) -> list[list[torch.Tensor]]:
    """Return views of the weights of each fragment, which are dealt nearly as the genesis file deals them."""
    weights = sorted((parameter.data for parameter in model.parameters()), key=lambda weight: -weight.numel())
    limit = SPLIT_TENSOR_SHARE * sum(weight.numel() for weight in weights) / fragment_count
    fragments: list[list[torch.Tensor]] = [[] for _ in range(fragment_count)]
    for rank, weight in enumerate(weights):
        for offset, rows in enumerate(weight.tensor_split(fragment_count if weight.numel() > limit else 1)):
            fragments[(rank + offset) % fragment_count].append(rows.view(-1))
    return fragments


class Replica:
    """A model whose fragments are read and written as vectors."""

    def __init__(self, options: argparse.Namespace) -> None:
        torch.manual_seed(options.seed)
        self.model = GPT(RECIPE).to(options.device)
        self._fragments = partition_model(self.model, options.fragment_count)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), betas=(0.9, 0.95), fused=True)

    def read_fragment(self, index: int) -> torch.Tensor:
        return torch.cat(self._fragments[index])

    def write_fragment(self, index: int, values: torch.Tensor) -> None:
        views = self._fragments[index]
        for view, part in zip(views, values.split([len(view) for view in views]), strict=True):
            view.copy_(part)

    def restart_from(self, common: "Replica") -> None:
        self.model.load_state_dict(common.model.state_dict())
        self.optimizer.state.clear()

    def train_step(self, batch: torch.Tensor, learning_rate: float) -> None:
        self.optimizer.param_groups[0]["lr"] = learning_rate
        with torch.autocast("cpu", torch.bfloat16):
            loss = self.model(batch)
        loss.backward()
        self.optimizer.step()
        self.optimizer.zero_grad()


def measure_loss(options: argparse.Namespace, corpus: Corpus) -> None:
    common, labs = Replica(options), [Replica(options) for _ in range(options.lab_count)]
    momenta = [torch.zeros_like(common.read_fragment(index)) for index in range(options.fragment_count)]
    events, generator = random.Random(options.seed), torch.Generator().manual_seed(options.seed)
    join_round = int(JOIN_SHARE * options.round_count)
    for round_number in range(1, options.round_count + 1):
        progress, index = round_number / options.round_count, round_number % options.fragment_count
        learning_rate = options.inner_rate * min(progress / WARMUP_SHARE, 0.55 + 0.45 * math.cos(math.pi * progress))
        base, updates = common.read_fragment(index), []
        for lab_index, lab in enumerate(labs if round_number >= join_round else labs[:-1]):
            if events.random() < RESTART_PROBABILITY or (lab is labs[-1] and round_number == join_round):
                lab.restart_from(common)
            for _ in range(options.step_count):
                batch = corpus.sample_batch(lab_index, len(labs), generator)[: options.batch_size]
                lab.train_step(batch, learning_rate)
            if events.random() >= MISS_PROBABILITY:
                updates.append(quantize_values(base - lab.read_fragment(index), options.update_bits))
        if len(updates) >= 3:
            result = quantize_values(torch.stack(updates).mean(0), options.result_bits)
            momentum = momenta[index].mul_(options.outer_momentum).add_(result)
            base -= options.outer_rate * (options.outer_momentum * momentum + result)
        for replica in (common, *labs):
            replica.write_fragment(index, base)
        if round_number % (options.round_count // 8) == 0:
            loss = corpus.compute_held_out_loss(common.model, 2048 if progress == 1 else 256)
            print(json.dumps({"round": round_number, "loss": round(loss, 4), **vars(options)}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--text", required=True, help="a text file, such as large/1-english.txt of fetch_texts.sh")
    defaults = {
        "fragment-count": 4,
        "update-bits": 1,
        "result-bits": 2,
        "outer-rate": 1.0,
        "outer-momentum": 0.7,
        "lab-count": 4,
        "round-count": 512,
        "step-count": 8,
        "batch-size": 4,
        "inner-rate": 0.0003,
        "seed": 1,
        "device": "cpu",
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default, help="default: %(default)s")
    options = parser.parse_args()
    measure_loss(options, Corpus(Path(options.text), RECIPE))


if __name__ == "__main__":
    main()
