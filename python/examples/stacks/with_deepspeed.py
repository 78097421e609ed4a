"""DeepSpeed with any stage of ZeRO, in bfloat16. Start it with torchrun."""

import os

import deepspeed
import torch
from task import BATCH_SIZE, LEARNING_RATE, iterate_batches, load_sequences, parse_arguments
from transformers import AutoModelForCausalLM

import jinhollow  # Jinhollow

arguments = parse_arguments()
torch.distributed.init_process_group()
sequences = load_sequences(arguments.text)
model = AutoModelForCausalLM.from_pretrained(arguments.model).train()
config = {
    "train_micro_batch_size_per_gpu": BATCH_SIZE,
    "bf16": {"enabled": True},
    "zero_optimization": {"stage": int(os.environ.get("ZERO_STAGE", "2"))},
}
optimizer = torch.optim.AdamW(model.parameters(), lr=LEARNING_RATE)
engine, optimizer, _, _ = deepspeed.initialize(model=model, optimizer=optimizer, config=config)
sequences = jinhollow.RoundDataset(sequences)  # Jinhollow
lab = jinhollow.Lab(engine, optimizer, dataset=sequences, steps_per_round=arguments.steps_per_round)  # Jinhollow
for batch in iterate_batches(sequences, arguments.steps):
    batch = batch.to(engine.device)
    loss = engine(batch, labels=batch).loss
    lab.record_loss(loss, batch.numel())  # Jinhollow
    engine.backward(loss)
    engine.step()
lab.close()  # Jinhollow
