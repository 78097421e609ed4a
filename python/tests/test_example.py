import subprocess
import sys
from pathlib import Path

import pytest
import torch
import train_pretrained
import transformers
from gpt import Recipe
from localnet import REPOSITORY
from pretrained import create_language_model

EXAMPLES = REPOSITORY / "python" / "examples"


def test_example_is_plain_loop_plus_at_most_five_lines(tmp_path: Path) -> None:
    lines = (EXAMPLES / "train_gpt.py").read_text().splitlines()
    plain_lines = [line for line in lines if not line.endswith("# Jinhollow")]
    assert 0 < len(lines) - len(plain_lines) <= 5
    (tmp_path / "plain.py").write_text("\n".join(plain_lines))
    (tmp_path / "recipe.json").write_bytes(Recipe(steps_per_round=2).encode())

    arguments = [f"--text={subprocess.__file__}", "--recipe=recipe.json"]
    output = subprocess.check_output([sys.executable, "plain.py", *arguments, "--rounds=1"], cwd=tmp_path, text=True)
    assert output.startswith("held-out loss")


@pytest.mark.quick
def test_restarted_job_with_own_text_trains_other_batches(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def record_batch(trainer: transformers.Trainer) -> None:
        batches.append(next(iter(trainer.get_train_dataloader()))["input_ids"])

    create_language_model().save_pretrained(tmp_path)
    batches, arguments = [], [f"--model={tmp_path}", "--text=unused", "--own-text", "--steps=1"]
    monkeypatch.setattr(sys, "argv", ["train_pretrained.py", *arguments, f"--output-directory={tmp_path}"])
    monkeypatch.setattr(train_pretrained, "load_sequences", lambda _: torch.arange(1000)[:, None])
    monkeypatch.setattr(transformers.Trainer, "train", record_batch)
    for _ in range(2):
        train_pretrained.main()
    assert not torch.equal(*batches)
