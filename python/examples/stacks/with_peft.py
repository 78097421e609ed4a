"""PEFT. An adapter's directory founds the network, and each lab has its own copy of the frozen backbone."""

import torch
from peft import AutoPeftModelForCausalLM
from task import LEARNING_RATE, iterate_batches, load_sequences, parse_arguments

import jinhollow  # Jinhollow

arguments = parse_arguments()
sequences = load_sequences(arguments.text)
model = AutoPeftModelForCausalLM.from_pretrained(arguments.model, is_trainable=True).train()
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
