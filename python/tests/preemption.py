"""Sends SIGTERM to real jobs at seeded random moments, and checks their updates, handlers and exit codes.

    source python/environment.sh
    python python/tests/preemption.py --first-seed 0 --count 300

With DeepSpeed on PYTHONPATH (python/test-libraries.sh), the seeds also select it.
"""

import argparse
import importlib.util
import itertools
import json
import math
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import preempted_job
import safetensors.torch
from localnet import build_binary, run_localnet
from preempted_job import LEARNING_RATE, Case
from ranks import create_environments
from support import LAB_COUNT, TIMEOUT_SECONDS, start_thread

import jinhollow
from jinhollow.encoding import read_tensors
from jinhollow.termination import EXIT_CODE

# The limit of docs/deployment.md. Only the command enforces it, because a test must pass on a loaded host.
MAX_SECONDS = 10
Server = subprocess.Popen[str]


@dataclass(frozen=True)
class Outcome:
    publish_seconds: float
    exit_seconds: float
    exit_codes: list[int]


def draw_case(seed: int) -> Case:
    generator = random.Random(seed)
    stacks = ["plain", "fsdp", "fsdp", "trainer", "lightning"]
    stack = generator.choice(stacks + ["deepspeed 2", "deepspeed 3"] * bool(importlib.util.find_spec("deepspeed")))
    rank_count = generator.choice([1, 2]) if stack in ("plain", "trainer", "lightning") else 2
    phase = generator.choice(["none", "none", "none", "forward", "backward", "between", "evaluate", "optimizer"])
    return Case(
        stack=stack,
        rank_count=rank_count,
        handler=generator.choice(["none", "flag", "exit"]),
        signalled_rank=generator.choice([None, None, generator.randrange(rank_count)]),
        signal_delay=generator.uniform(0, 0.8),
        stall_phase=phase,
        stall_step=generator.randrange(1, 16),
        stall_rank=generator.choice([None, generator.randrange(rank_count)]),
        is_stall_native=generator.random() < 0.5,
        has_workers=generator.random() < 0.3,
        has_event_loop=generator.random() < 0.2,
        has_rounds=phase == "evaluate" or generator.random() < 0.4,
        fragment_count=generator.choice([1, 1, 3]),
        has_master_weights=stack.split()[0] in ("plain", "deepspeed") and generator.random() < 0.4,
    )


@contextmanager
def start_server() -> Iterator[Server]:
    command = [sys.executable, preempted_job.__file__]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as server:
        try:
            while (line := start_thread(server.stdout.readline).result(TIMEOUT_SECONDS)) != "ready\n":
                assert line, "the fork server has exited"
            yield server
        finally:
            server.kill()


def read_events(directory: Path, rank: int, kind: str) -> list[list[Any]]:
    path = directory / f"events-{rank}"
    events = map(json.loads, path.read_text().split("\n")[:-1] if path.exists() else [])
    return [event[1:] for event in events if event[0] == kind]


def count_published_steps(case: Case, directory: Path) -> int:
    """Return the steps in all updates of the fragment that was published last."""
    updates = {number: step_count for number, step_count, *_ in read_events(directory, 0, "update")}
    return sum(count for number, count in updates.items() if (max(updates) - number) % case.fragment_count == 0)


def count_reported_steps(directory: Path) -> int:
    pattern = r"(\d+) steps (?:that )?(?:are not published|are not in the certified model)"
    return max(map(int, re.findall(pattern, (directory / "log-0").read_text())), default=0)


def wait_until(predicate: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not predicate() and time.monotonic() < deadline:
        time.sleep(0.005)
    return bool(predicate())


def publish_every_round(client: jinhollow.Client, fragment_count: int) -> None:
    """Act as another lab, so that each update of the job ends its round. It raises once the node has stopped."""
    for number in itertools.count(1):
        while client.get_status(number, 1).round < number:
            pass
        with client.open_fragment(number - 1, number % fragment_count, TIMEOUT_SECONDS) as stream:
            update = {name: values.uniform_(0, 12 * LEARNING_RATE) for name, values in read_tensors(stream).items()}
        client.publish_update(number, safetensors.torch.save(update))


def kill_group(process_id: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(process_id, signal.SIGKILL)


def run_case(server: Server, binary: Path, directory: Path, case: Case, timeout: float) -> Outcome:
    """Raise AssertionError unless the job publishes within `timeout` seconds of the signal, and exits as promised."""
    options = {"lab_count": LAB_COUNT, "round_seconds": 3600, "fragment_count": case.fragment_count}
    ranks = range(case.rank_count)
    with ExitStack() as stack:
        node, *others = stack.enter_context(run_localnet(binary, directory, preempted_job.Model(), **options))
        for other in others if case.has_rounds else []:
            start_thread(publish_every_round, other.create_client(), case.fragment_count)
        job = {"JOB_DIRECTORY": str(directory), "JOB_CASE": json.dumps(asdict(case))}
        environments = stack.enter_context(create_environments(node, case.rank_count))
        print(json.dumps([environment | job for environment in environments]), file=server.stdin, flush=True)
        process_ids = json.loads(server.stdout.readline())
        ending = start_thread(server.stdout.readline)
        stack.callback(ending.result, TIMEOUT_SECONDS)
        for process_id in process_ids:
            stack.callback(kill_group, process_id)

        def has_started() -> bool:
            kind = "stall" if case.signal_delay is None else "step"
            return any(read_events(directory, rank, kind) for rank in ranks) or ending.done()

        assert wait_until(has_started, TIMEOUT_SECONDS) and not ending.done(), "the job has not started"
        time.sleep(case.signal_delay or 0)
        step_count, start_time = len(read_events(directory, 0, "step")), time.monotonic()
        if case.signalled_rank is None:
            for process_id in process_ids:
                os.killpg(process_id, signal.SIGTERM)
        else:
            os.kill(process_ids[case.signalled_rank], signal.SIGTERM)

        def is_settled() -> bool:
            # Steps that overlap a round are only reported if the next one does not open in time.
            is_late = case.has_rounds and time.monotonic() >= start_time + 3 and count_reported_steps(directory)
            return count_published_steps(case, directory) >= step_count or bool(is_late)

        assert wait_until(is_settled, timeout), f"{step_count} steps are neither published nor reported"
        publish_seconds = time.monotonic() - start_time
        if case.handler != "none" or case.signal_delay is not None:  # Otherwise the client must end the stall.
            (directory / "release").touch()
        assert wait_until(ending.done, timeout), "the job has not exited"
        outcome = Outcome(publish_seconds, time.monotonic() - start_time, json.loads(ending.result()))
    check_updates(case, directory, step_count)
    check_exit(case, directory, outcome.exit_codes)
    return outcome


def check_updates(case: Case, directory: Path, step_count: int) -> None:
    for number, count, minimum, maximum in read_events(directory, 0, "update"):
        is_exact = abs(minimum - count) < 0.1 and abs(maximum - count) < 0.1
        assert is_exact, f"the update of round {number} has {minimum} to {maximum} steps, and declares {count}"
    if (missing_count := step_count - count_published_steps(case, directory)) > 0:
        is_closed = "closing before the round of the last update has ended" in (directory / "log-0").read_text()
        assert is_closed and count_reported_steps(directory), f"an open round lacks {missing_count} steps"


def check_exit(case: Case, directory: Path, exit_codes: list[int]) -> None:
    for rank, exit_code in enumerate(exit_codes):
        log = (directory / f"log-{rank}").read_text()
        expected = {EXIT_CODE} if case.handler == "none" else {0}
        expected |= {0} if case.stack == "lightning" else set()  # Its own exception has no code.
        # A rank fails without a Lab too if the signal kills its workers, or if another rank exits during a collective.
        has_dead_worker = case.has_workers and case.signalled_rank is None
        if has_dead_worker or (case.handler != "flag" and re.search("by peer|Broken pipe", log)):
            expected.add(1)
        assert exit_code in expected, f"rank {rank} has exited with {exit_code}, expected one of {expected}"
        handler_count = len(read_events(directory, rank, "handler"))
        assert handler_count == (case.handler != "none"), f"the handler of rank {rank} has run {handler_count} times"
        if case.handler == "flag" and not has_dead_worker and case.stack != "lightning":
            assert read_events(directory, rank, "checkpoint"), f"rank {rank} has saved no checkpoint"


def format_logs(directory: Path) -> str:
    return "\n".join(f"--- {path.name}\n{path.read_text()[-3000:]}" for path in sorted(directory.glob("log-*")))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=20)
    arguments, failed_seeds, max_seconds = parser.parse_args(), [], -math.inf
    with tempfile.TemporaryDirectory() as binary_directory, start_server() as server:
        binary = build_binary(Path(binary_directory))
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
            with tempfile.TemporaryDirectory() as directory:
                try:
                    outcome = run_case(server, binary, Path(directory), draw_case(seed), MAX_SECONDS)
                except AssertionError as error:
                    failed_seeds.append(seed)
                    print(f"seed {seed} failed: {error}\n{draw_case(seed)}\n{format_logs(Path(directory))}", flush=True)
                else:
                    max_seconds = max(max_seconds, outcome.publish_seconds)
                    print(f"seed {seed}: {outcome}", flush=True)
    print(f"failed seeds: {failed_seeds}; the slowest publication of the others took {max_seconds:.1f} s")
    return int(bool(failed_seeds))


if __name__ == "__main__":
    sys.exit(main())
