"""Lab 0 runs a script of examples/stacks, and three labs run a plain loop."""

import runpy
import sys
import threading
from pathlib import Path

import peft
import pytest
import torch
import transformers
from localnet import REPOSITORY
from pretrained import compute_language_loss, create_language_model, export_directory
from ranks import start_ranks
from support import STEP_COUNT, TIMEOUT_SECONDS, StartNetwork, Trainer, flatten_weights, run_labs, start_thread

from jinhollow_verify import parse_genesis, verify_document

BATCH_TOKEN_COUNT = 16 * 17  # as in task.py
SCRIPT_DIRECTORY = REPOSITORY / "python" / "examples" / "stacks"
STACKS = ["accelerate", "ddp", "fsdp2", "lightning", "peft", "trainer"]
CHECKPOINT_PATTERNS = {"lightning": "lightning_logs/*/checkpoints/*.ckpt", "trainer": "checkpoints/checkpoint-*"}
# NCCL needs one GPU per rank.
RANK_COUNT = min(torch.cuda.device_count(), 2) or 2


def run_script(stack: str, arguments: list[str]) -> torch.Tensor:
    sys.argv[1:] = [f"--text={threading.__file__}", f"--steps-per-round={STEP_COUNT}", *arguments]
    sys.path.append(str(SCRIPT_DIRECTORY))
    return flatten_weights(runpy.run_path(str(SCRIPT_DIRECTORY / f"with_{stack}.py"))["model"])


@pytest.mark.parametrize("stack", [*STACKS, "deepspeed"])
def test_stack_needs_at_most_five_lines(stack: str) -> None:
    lines = (SCRIPT_DIRECTORY / f"with_{stack}.py").read_text().splitlines()
    plain_lines = [line for line in lines if not line.endswith("# Jinhollow")]
    assert 0 < len(lines) - len(plain_lines) <= 5
    assert not {"jinhollow", "lab", "LabCallback", "get_shard"} & set(
        compile("\n".join(plain_lines), stack, "exec").co_names
    )


@pytest.mark.parametrize("stack", STACKS)
@pytest.mark.parametrize("fragment_count", [3])
def test_stack_trains_through_nodes(start_network: StartNetwork, binary: Path, tmp_path: Path, stack: str) -> None:
    directory, model_class = tmp_path / "pretrained", transformers.AutoModelForCausalLM
    create_language_model().save_pretrained(directory, max_shard_size="40KB")
    if stack == "peft":
        config = peft.LoraConfig(task_type="CAUSAL_LM", target_modules="all-linear", modules_to_save=["lm_head"])
        peft.get_peft_model(model_class.from_pretrained(directory), config).save_pretrained(tmp_path / "adapter")
        directory, model_class = tmp_path / "adapter", peft.AutoPeftModelForCausalLM
    options = {"is_trainable": True} if stack == "peft" else {}
    models = [model_class.from_pretrained(directory, **options) for _ in range(3)]
    initial, nodes = flatten_weights(models[0]), start_network(directory)
    plain_labs = start_thread(
        run_labs,
        nodes[1:],
        lambda client, seed: Trainer(client, seed, models[seed], compute_language_loss).run_rounds(3),
    )

    def run_job(rank_count: int, round_count: int, *flags: str) -> list[torch.Tensor]:
        arguments = [f"--model={directory}", f"--steps={round_count * STEP_COUNT}", *flags]
        with start_ranks(nodes[0], tmp_path, rank_count, run_script, stack, arguments) as wait_for_ranks:
            return wait_for_ranks()

    if stack in CHECKPOINT_PATTERNS:
        run_job(RANK_COUNT, 1)
        # Transformers cannot load its optimizer checkpoint into several ranks on a CPU.
        rank_count = 1 if stack == "trainer" else RANK_COUNT
        rank_weights = run_job(rank_count, 3, f"--resume={next(tmp_path.glob(CHECKPOINT_PATTERNS[stack]))}")
    else:
        rank_weights = run_job(1 if stack == "peft" else RANK_COUNT, 3)
    plain_labs.result(TIMEOUT_SECONDS)

    client = nodes[0].create_client()
    outcomes = [decision["outcome"] for number in (1, 2, 3) for decision in client.get_round(number)["decisions"]]
    assert outcomes == ["accept"] * 12
    exported = flatten_weights(model_class.from_pretrained(export_directory(binary, nodes[0], directory)))
    assert all(torch.equal(weights, exported) for weights in [*rank_weights, flatten_weights(models[0])])
    assert not torch.equal(exported, initial)
    losses = {entry["round"]: entry["training_loss"] for entry in client.get_json("/v1/losses")}
    assert 6 > losses[1] > losses[2] > losses[3] > 2
    entries = nodes[1].create_client().get_json("/v1/ledger")["entries"][::4]
    assert [entry["training_loss"] for entry in entries] == list(losses.values())
    batch_count = {"peft": 1, "accelerate": 2 * RANK_COUNT}.get(stack, RANK_COUNT)
    assert entries[0]["tokens"] == STEP_COUNT * batch_count * BATCH_TOKEN_COUNT
    verify_document(parse_genesis((tmp_path / "network" / "genesis.toml").read_bytes()), client.get_round(1))


@pytest.mark.parametrize("stack", CHECKPOINT_PATTERNS)
def test_callback_stops_trainer_when_run_ends(start_network: StartNetwork, tmp_path: Path, stack: str) -> None:
    create_language_model().save_pretrained(tmp_path / "pretrained")
    ending = '[[change]]\nround = 1\nsettings = {state = "ended"}'
    node = start_network(tmp_path / "pretrained", round_seconds=2, extra_scenario=ending)[0]
    arguments = [f"--model={tmp_path / 'pretrained'}", "--steps=1000000"]
    with start_ranks(node, tmp_path, RANK_COUNT, run_script, stack, arguments) as wait_for_ranks:
        rank_weights = wait_for_ranks()

    client = node.create_client()
    final = flatten_weights(client.get_weights(client.get_status().finalized_round))
    assert all(torch.equal(weights, final) for weights in rank_weights)
