"""Small Hugging Face models, and their export."""

import subprocess
from pathlib import Path
from typing import Any

import torch
import transformers
from localnet import Node
from torch import nn


def create_language_model(model_type: str = "llama", **options: Any) -> transformers.PreTrainedModel:
    # The odd sizes give FSDP2 uneven shards.
    sizes = {"vocab_size": 257, "hidden_size": 32, "intermediate_size": 63, "num_hidden_layers": 1}
    sizes |= {"num_attention_heads": 2, "num_key_value_heads": 2}
    return transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model(model_type, **sizes | options)
    )


def compute_language_loss(model: nn.Module, batch: torch.Tensor) -> torch.Tensor:
    return model(batch, labels=batch).loss


def export_directory(binary: Path, node: Node, template_directory: Path) -> Path:
    output_directory = template_directory.with_name("exported")
    command = [binary, "model", "export", "--template", template_directory, "--output", output_directory]
    subprocess.run(command, env=node.get_environment(), check=True)
    return output_directory
