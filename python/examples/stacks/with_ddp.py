"""DistributedDataParallel. Start it with torchrun."""

import os

import torch
from task import LEARNING_RATE, iterate_batches, load_sequences, parse_arguments
from transformers import AutoModelForCausalLM

import jinhollow  # Jinhollow

arguments = parse_arguments()
torch.distributed.init_process_group()
device = torch.device("cuda", int(os.environ["LOCAL_RANK"])) if torch.cuda.is_available() else torch.device("cpu")
sequences = load_sequences(arguments.text).to(device)
model = torch.nn.parallel.DistributedDataParallel(
    AutoModelForCausalLM.from_pretrained(arguments.model).to(device).train()
)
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
