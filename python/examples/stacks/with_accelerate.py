"""Accelerate, with two batches per step. Start it with python, torchrun or accelerate launch."""

import torch
from accelerate import Accelerator
from task import LEARNING_RATE, iterate_batches, load_sequences, parse_arguments
from transformers import AutoModelForCausalLM

import jinhollow  # Jinhollow

arguments = parse_arguments()
accelerator = Accelerator(gradient_accumulation_steps=2, cpu=not torch.cuda.is_available())
sequences = load_sequences(arguments.text).to(accelerator.device)
model = AutoModelForCausalLM.from_pretrained(arguments.model).train()
model, optimizer = accelerator.prepare(model, torch.optim.AdamW(model.parameters(), lr=LEARNING_RATE))
sequences = jinhollow.RoundDataset(sequences)  # Jinhollow
lab = jinhollow.Lab(model, optimizer, dataset=sequences, steps_per_round=arguments.steps_per_round)  # Jinhollow
for batch in iterate_batches(sequences, 2 * arguments.steps):
    with accelerator.accumulate(model):
        loss = model(batch, labels=batch).loss
        lab.record_loss(loss, batch.numel())  # Jinhollow
        accelerator.backward(loss)
        optimizer.step()
        optimizer.zero_grad()
lab.close()  # Jinhollow
