from dataclasses import replace
from pathlib import Path

import pytest
from gpt import read_default_text
from matrix_cases import CASES
from matrix_run import Run, run_diloco, run_jinhollow

LAB_COUNT = 6
ROUND_COUNT = 5


@pytest.mark.parametrize("name", ["sparse_embedding", "batch_norm"])
def test_case_trains_as_well_as_diloco(name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    text = read_default_text()[:200_000]
    for index in range(4):  # Four languages with different alphabets.
        (tmp_path / f"{index}.txt").write_bytes(bytes((value + 64 * index) % 256 for value in text))
    recipe = replace(CASES[name].recipe, layer_count=1, steps_per_round=8)
    monkeypatch.setitem(CASES, name, replace(CASES[name], recipe=recipe, round_count=ROUND_COUNT))
    run = Run(name, LAB_COUNT, seed=1, outer_rate=1.0, outer_momentum=0.5, text_directory=tmp_path)
    result = run_jinhollow(run, settings={})
    assert result.accepted_counts.total() == LAB_COUNT * ROUND_COUNT
    assert result.final_loss == pytest.approx(run_diloco(run).final_loss, rel=0.01)
