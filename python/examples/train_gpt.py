"""One lab's trainer: a plain PyTorch loop, plus the five lines marked "# Jinhollow"."""

import argparse
from itertools import islice
from pathlib import Path
from typing import Any

import torch
from gpt import GPT, Corpus, Recipe

import jinhollow  # Jinhollow

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--text", type=Path, required=True)
parser.add_argument("--recipe", type=Path, required=True)
parser.add_argument("--rounds", type=int, required=True)
arguments = parser.parse_args()

recipe = Recipe.decode(arguments.recipe.read_bytes())
corpus = Corpus(arguments.text, recipe)
data: Any = corpus.training_sequences
data = jinhollow.RoundDataset(data)  # Jinhollow
model = GPT(recipe).to("cuda" if torch.cuda.is_available() else "cpu")
optimizer = torch.optim.AdamW(model.parameters(), lr=recipe.learning_rate)
step_count = recipe.steps_per_round
lab = jinhollow.Lab(model, optimizer, dataset=data, steps_per_round=step_count, recipe=recipe.encode())  # Jinhollow

for batch in islice(torch.utils.data.DataLoader(data, recipe.batch_size), arguments.rounds * step_count):
    loss = model(batch)
    lab.record_loss(loss, batch.numel())  # Jinhollow
    optimizer.zero_grad()
    loss.backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()

lab.close()  # Jinhollow
print(f"held-out loss {corpus.compute_held_out_loss(model):.4f}")
