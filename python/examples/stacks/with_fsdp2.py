"""FSDP2. Start it with torchrun."""

import torch
from task import LEARNING_RATE, iterate_batches, load_sequences, parse_arguments
from torch.distributed.fsdp import fully_shard
from transformers import AutoModelForCausalLM

import jinhollow  # Jinhollow

arguments = parse_arguments()
torch.distributed.init_process_group()
sequences = load_sequences(arguments.text)
model = AutoModelForCausalLM.from_pretrained(arguments.model).train()
for module in [*model.model.layers, model]:
    fully_shard(module)
optimizer = torch.optim.AdamW(model.parameters(), lr=LEARNING_RATE)
sequences = jinhollow.RoundDataset(sequences)  # Jinhollow
lab = jinhollow.Lab(model, optimizer, dataset=sequences, steps_per_round=arguments.steps_per_round)  # Jinhollow
for batch in iterate_batches(sequences, arguments.steps):
    loss = model(batch, labels=batch).loss
    lab.record_loss(loss, batch.numel())  # Jinhollow
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
lab.close()  # Jinhollow
