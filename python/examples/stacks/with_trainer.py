"""The Hugging Face Trainer. Start it with python or torchrun."""

import torch
from task import BATCH_SIZE, LEARNING_RATE, load_sequences, parse_arguments
from transformers import AutoModelForCausalLM, Trainer, TrainingArguments

from jinhollow import RoundDataset  # Jinhollow
from jinhollow.huggingface import LabCallback  # Jinhollow

arguments = parse_arguments()
model = AutoModelForCausalLM.from_pretrained(arguments.model)
options = TrainingArguments(
    "checkpoints",
    max_steps=arguments.steps,
    learning_rate=LEARNING_RATE,
    lr_scheduler_type="constant",
    per_device_train_batch_size=BATCH_SIZE,
    use_cpu=not torch.cuda.is_available(),
)
dataset = [{"input_ids": sequence, "labels": sequence} for sequence in load_sequences(arguments.text)]
dataset = RoundDataset(dataset)  # Jinhollow
trainer = Trainer(model, options, train_dataset=dataset)
trainer.add_callback(LabCallback(dataset=dataset, steps_per_round=arguments.steps_per_round))  # Jinhollow
trainer.train(resume_from_checkpoint=arguments.resume)
