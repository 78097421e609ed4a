"""After SIGTERM a job publishes one consistent snapshot wherever its ranks are, and the program's handler runs."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from preempted_job import Case
from preemption import Server, draw_case, format_logs, run_case, start_server

TIMEOUT_SECONDS = 60
SHARDED = {"stack": "fsdp", "rank_count": 2}
CASES = {
    "sharded forward pass": Case(**SHARDED, stall_phase="forward"),
    "dead workers while a rank waits": Case(
        **SHARDED, handler="flag", stall_phase="between", stall_rank=0, has_workers=True
    ),
    "dead workers while a rank evaluates": Case(
        **SHARDED, handler="flag", stall_phase="evaluate", stall_rank=1, has_workers=True, has_rounds=True
    ),
    "flag while a rank waits": Case(**SHARDED, handler="flag", stall_phase="between", stall_rank=0),
    "exit inside the step of one rank": Case(**SHARDED, handler="exit", stall_phase="optimizer", stall_rank=1),
    "signal to a waiting rank": Case(**SHARDED, handler="flag", stall_phase="forward", stall_rank=0, signalled_rank=1),
    "flag between the steps of Trainer": Case(stack="trainer", handler="flag", stall_phase="between"),
    "flag in a native backward pass": Case(handler="flag", stall_phase="backward", is_stall_native=True),
    "closure of Lightning": Case(stack="lightning", handler="flag", stall_phase="backward"),
    "closed event loop": Case(has_event_loop=True, stall_phase="between"),
    "native code after a closed event loop": Case(has_event_loop=True, stall_phase="backward", is_stall_native=True),
    "exit after a closed event loop": Case(handler="exit", has_event_loop=True, stall_phase="between"),
    "next round is not loaded": Case(handler="flag", has_rounds=True, stall_phase="between", stall_step=7),
    "evaluation with master weights": Case(
        handler="flag", has_rounds=True, stall_phase="evaluate", has_master_weights=True, fragment_count=3
    ),
}
CASES |= {f"seed {seed}": draw_case(seed) for seed in range(4)}


@pytest.fixture(scope="module")
def server() -> Iterator[Server]:
    with start_server() as process:
        yield process


@pytest.mark.parametrize("name", CASES)
def test_job_publishes_after_signal(server: Server, binary: Path, tmp_path: Path, name: str) -> None:
    try:
        run_case(server, binary, tmp_path, CASES[name], TIMEOUT_SECONDS)
    finally:
        print(format_logs(tmp_path))
