import re
import subprocess
import sys
from pathlib import Path

from gpt import GPT, Recipe
from localnet import REPOSITORY
from support import TIMEOUT_SECONDS

import jinhollow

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


def test_example_lowers_held_out_loss(tmp_path: Path) -> None:
    command = [sys.executable, EXAMPLES / "run_gpt.py", "--labs=4", "--rounds=2"]
    output = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=TIMEOUT_SECONDS)

    losses = [float(loss) for loss in re.findall(r"held-out loss ([0-9.]+)", output)]
    assert losses[-1] < 0.8 * losses[0]
    assert "round 2: 4 of 4 accepted" in output
    jinhollow.load_model(GPT(Recipe()), tmp_path / "gpt.safetensors")
