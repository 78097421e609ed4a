import subprocess
import sys
from pathlib import Path

from gpt import Recipe
from localnet import REPOSITORY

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
