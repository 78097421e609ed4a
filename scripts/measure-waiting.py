#!/usr/bin/env python3
"""Simulates scenarios/waiting/network.toml with labs that fail or cheat, under each straggler_timeout, and prints a table."""

import argparse
import itertools
import json
import random
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
PERIOD_SECONDS, MEASURED_ROUNDS = 120, range(2, 5)


def format_adversary(kind: str, factor: int = 0) -> str:
    return f'[[adversary]]\nkind = "{kind}"\nnodes = "3#{kind} of light"\nfactor = {factor}\n'


def format_churn(
    lab_count: int, full_node_count: int, trigger: str, span_seconds: float
) -> str:
    """Kills 3% of the labs per round, evenly over span_seconds from trigger. Half are back after 20 s, and half after a period."""
    generator, count = random.Random(1), round(0.03 * lab_count)
    labs = iter(
        generator.sample(
            range(full_node_count, lab_count), count * len(MEASURED_ROUNDS)
        )
    )
    return "".join(
        f'[[fault]]\nkind = "kill"\nnodes = "{next(labs)}"\nround = {number}\ntrigger = "{trigger}"\n'
        f'offset = "{(index + generator.random()) * span_seconds / count:.1f}s"\n'
        f'duration = "{PERIOD_SECONDS if (index + number) % 2 else 20}s"\n'
        for number in MEASURED_ROUNDS
        for index in range(count)
    )


def list_cases(lab_count: int, full_node_count: int) -> dict[str, str]:
    return {
        "none": "",
        "ordinary-day": format_adversary("withhold")
        + format_adversary("malformed")
        + format_adversary("replay"),
        "churn": format_churn(lab_count, full_node_count, "open", PERIOD_SECONDS),
        "deaths-after-publish": format_churn(lab_count, full_node_count, "publish", 3),
        "header-only": format_adversary("withhold"),
        "one-chunk": format_adversary("withhold", factor=1),
        "no-key": format_adversary("withhold_key"),
        "drip": format_adversary("drip"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--labs", type=int, default=600)
    parser.add_argument("--full-nodes", type=int, default=45)
    parser.add_argument("--timeouts", nargs="+", default=["3s", "45s"])
    parser.add_argument(
        "--cases", default="", help="a regular expression that selects cases"
    )
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    binary = options.output_directory.resolve() / "jinhollow"
    subprocess.run(
        ["go", "build", "-o", binary, "./cmd/jinhollow"], cwd=REPOSITORY, check=True
    )
    cases = list_cases(options.labs, options.full_nodes)

    def run_case(name: str, timeout: str) -> str:
        path = options.output_directory / f"{name}-{timeout}.toml"
        path.write_text(
            (REPOSITORY / "scenarios/waiting/network.toml").read_text() + cases[name]
        )
        command = [
            binary,
            "simulate",
            "--json",
            "--scenario",
            path,
            "--setting",
            f"straggler_timeout={timeout}",
        ]
        command += [
            "--labs",
            str(options.labs),
            "--full-nodes",
            str(options.full_nodes),
        ]
        output = subprocess.run(
            command, stdout=subprocess.PIPE, text=True, check=False
        ).stdout
        path.with_suffix(".json").write_text(output)
        report = json.loads(output)
        rounds = report["rounds"][1:]
        times = ", ".join(f"{entry['sync_seconds']['p99']:.1f}" for entry in rounds)
        counts = ", ".join(
            str(entry["timely_honest_accepted_count"]) for entry in rounds
        )
        return f"| {name} | {timeout} | {times} | {counts} | {len(report['violations'] or [])} |"

    print(
        "| Case | Timeout | Sync time by round, p99 (s) | Honest updates accepted | Violations |\n|---|---|---|---|---|"
    )
    runs = itertools.product(
        [name for name in cases if re.search(options.cases, name)], options.timeouts
    )
    with ThreadPoolExecutor(options.jobs) as executor:
        for row in executor.map(lambda run: run_case(*run), runs):
            print(row, flush=True)


if __name__ == "__main__":
    main()
