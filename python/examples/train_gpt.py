"""One lab's trainer: a plain PyTorch loop, plus the four lines marked "# Jinhollow"."""

import argparse
from pathlib import Path

import torch
from gpt import GPT, Corpus, Recipe

import jinhollow  # Jinhollow

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--text", type=Path, required=True)
parser.add_argument("--recipe", type=Path, required=True)
parser.add_argument("--lab-index", type=int, required=True)
parser.add_argument("--lab-count", type=int, required=True)
parser.add_argument("--rounds", type=int, required=True)
arguments = parser.parse_args()

recipe = Recipe.decode(arguments.recipe.read_bytes())
corpus = Corpus(arguments.text, recipe)
generator = torch.Generator().manual_seed(arguments.lab_index)
model = GPT(recipe).to("cuda" if torch.cuda.is_available() else "cpu")
optimizer = torch.optim.AdamW(model.parameters(), lr=recipe.learning_rate)
lab = jinhollow.Lab(model, optimizer, steps_per_round=recipe.steps_per_round, recipe=recipe.encode())  # Jinhollow

for _ in range(arguments.rounds * recipe.steps_per_round):
    loss = model(corpus.sample_batch(arguments.lab_index, arguments.lab_count, generator))
    lab.record_loss(loss)  # Jinhollow
    optimizer.zero_grad()
    loss.backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()

lab.close()  # Jinhollow
print(f"held-out loss {corpus.compute_held_out_loss(model):.4f}")
