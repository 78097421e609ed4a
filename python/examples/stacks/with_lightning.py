"""Lightning. Start it with python or torchrun."""

import os

import lightning
import torch
from task import BATCH_SIZE, LEARNING_RATE, load_sequences, parse_arguments
from transformers import AutoModelForCausalLM

from jinhollow import RoundDataset  # Jinhollow
from jinhollow.lightning import LabCallback  # Jinhollow


class LanguageModel(lightning.LightningModule):
    def __init__(self, directory: str) -> None:
        super().__init__()
        self.network = AutoModelForCausalLM.from_pretrained(directory).train()

    def training_step(self, batch: torch.Tensor) -> torch.Tensor:
        return self.network(batch, labels=batch).loss

    def configure_optimizers(self) -> torch.optim.Optimizer:
        return torch.optim.AdamW(self.parameters(), lr=LEARNING_RATE)


arguments = parse_arguments()
model = LanguageModel(arguments.model)
sequences = load_sequences(arguments.text)
sequences = RoundDataset(sequences)  # Jinhollow
trainer = lightning.Trainer(
    max_steps=arguments.steps,
    devices=int(os.environ.get("LOCAL_WORLD_SIZE", "1")),
    callbacks=[LabCallback(dataset=sequences, steps_per_round=arguments.steps_per_round)],  # Jinhollow
)
trainer.fit(model, torch.utils.data.DataLoader(sequences, BATCH_SIZE), ckpt_path=arguments.resume)
