"""Train a Hugging Face causal language model on a text file, as one lab. docs/tutorial.md explains it."""

import argparse
import random
from pathlib import Path
from typing import Any

import torch
import transformers

import jinhollow
from jinhollow.huggingface import LabCallback

HELD_OUT_SEQUENCES = 32


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", required=True, help="the directory that founded the network")
    parser.add_argument("--text", type=Path, required=True, help="a UTF-8 file")
    parser.add_argument("--own-text", action="store_true", help="no other lab has this text, so train on all of it")
    parser.add_argument("--steps", type=int, required=True, help="stop after this many steps, or when the run ends")
    parser.add_argument("--batch-size", type=int, default=8)
    parser.add_argument("--context-length", type=int, default=512)
    parser.add_argument("--learning-rate", type=float, default=1e-4)
    parser.add_argument("--output-directory", default="checkpoints")
    parser.add_argument("--local", action="append", default=[], help="tensors that the loaded model lacks")
    return parser.parse_args()


def load_sequences(arguments: argparse.Namespace) -> torch.Tensor:
    tokenizer: Any = transformers.AutoTokenizer.from_pretrained(arguments.model)
    tokens = torch.tensor(tokenizer(arguments.text.read_text(encoding="utf-8-sig"), verbose=False)["input_ids"])
    if len(tokens) < (min_count := 2 * HELD_OUT_SEQUENCES * arguments.context_length):
        raise SystemExit(f"{arguments.text} has {len(tokens)} tokens, expected at least {min_count}")
    return tokens.unfold(0, arguments.context_length, arguments.context_length)


def main() -> None:
    arguments = parse_arguments()
    options = transformers.TrainingArguments(
        arguments.output_directory,
        max_steps=arguments.steps,
        learning_rate=arguments.learning_rate,
        lr_scheduler_type="constant_with_warmup",
        warmup_steps=20,
        per_device_train_batch_size=arguments.batch_size,
        save_total_limit=1,
        use_cpu=not torch.cuda.is_available(),
    )
    if arguments.own_text:  # With the default seed, every job would start with the same batches.
        seeds = [random.SystemRandom().getrandbits(31)]
        if options.world_size > 1:
            torch.distributed.broadcast_object_list(seeds)
        options.seed = seeds[0]
    sequences = load_sequences(arguments)
    held_out, sequences = sequences[:HELD_OUT_SEQUENCES], sequences[HELD_OUT_SEQUENCES:]

    def evaluate_model(model: torch.nn.Module, round_number: int) -> float:
        batches = held_out.to(options.device).split(arguments.batch_size)
        loss = sum(float(model(batch, labels=batch).loss) * len(batch) for batch in batches) / len(held_out)
        print(f"certified model {round_number}: held-out loss {loss:.4f}", flush=True)
        return loss

    # In bfloat16, steps at a small learning rate would round to zero.
    model = transformers.AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    dataset: Any = [{"input_ids": sequence, "labels": sequence} for sequence in sequences]
    share = None if arguments.own_text else jinhollow.RoundDataset(dataset)
    trainer = transformers.Trainer(model, options, train_dataset=share or dataset)
    trainer.add_callback(LabCallback(dataset=share, evaluate=evaluate_model, local=arguments.local))
    trainer.train()


if __name__ == "__main__":
    main()
