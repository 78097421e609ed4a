#!/usr/bin/env python3
"""Turns each heuristic of scripts/ablations.toml off in turn, and compares simulated runs with those of the unchanged code.

The compiler applies each edit as an overlay, so the product has no switch for it. The output directory keeps the
figures of each pair of an ablation and a suite, and a pair whose figures exist is not run again.
"""

import argparse
import json
import math
import os
import re
import statistics
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
BASELINE = "none"
Table = dict[str, Any]


def write_cases(name: str, definitions: Table, output_directory: Path) -> None:
    """Writes the argument of TestMeasure's -measure for one suite."""
    cases = []
    for index, group in enumerate(definitions["suite"][name]):
        for seed in range(1, group.get("seeds", 1) + 1):
            case = {"Seed": seed, "FullNodes": group.get("full_nodes", 0)}
            if "plan" in group:
                case |= {"IsPlan": True, "Attack": group["plan"]}
            elif "parts" in group:
                path = output_directory / f"{name}-{index}.toml"
                path.write_text("\n".join(definitions["part"][part] for part in group["parts"]))
                case |= {"Path": str(path)}
            elif "file" in group:
                case |= {"Path": str(REPOSITORY / "scenarios" / group["file"])}
            cases.append(case | {"Overrides": {"Seed": seed} | group.get("overrides", {})})
    (output_directory / f"{name}.cases").write_text(json.dumps(cases))


def build_binary(ablation: Table, directory: Path) -> Path:
    """Compiles the simulator's tests with the edits of ablation. Each edit is a file, a text that occurs once, and its replacement."""
    texts: dict[Path, str] = {}
    for file, original, replacement in ablation["edits"]:
        path = REPOSITORY / "internal/protocol" / file
        text = texts.get(path) or path.read_text()
        if text.count(original) != 1:
            raise ValueError(f"{file} contains {original!r} {text.count(original)} times, expected once")
        texts[path] = text.replace(original, replacement)
    overlay = {}
    for index, (path, text) in enumerate(texts.items()):
        overlay[str(path)] = str(directory / f"{index}.go")
        Path(overlay[str(path)]).write_text(text)
    (directory / "overlay.json").write_text(json.dumps({"Replace": overlay}))
    binary = directory / "simulation.test"
    command = ["go", "test", "-c", "-vet=off", "-ldflags=-s", f"-overlay={directory / 'overlay.json'}", f"-o={binary}"]
    subprocess.run([*command, "./internal/testing/simulation"], cwd=REPOSITORY, check=True)
    return binary


def measure_ablation(ablation: Table, suites: list[str], output_directory: Path) -> None:
    directory = output_directory / ablation["name"]
    directory.mkdir(exist_ok=True)
    missing = [suite for suite in suites if not (directory / f"{suite}.jsonl").exists()]
    if not missing:
        return
    try:
        binary = build_binary(ablation, directory)
        for suite in missing:
            command = [str(binary), "-test.run=^TestMeasure$", f"-measure={output_directory / suite}.cases"]
            environment = os.environ | {"GOMAXPROCS": "1"}
            output = subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout
            (directory / f"{suite}.jsonl").write_text(output.removesuffix("PASS\n"))
        binary.unlink()
    except (ValueError, subprocess.CalledProcessError) as error:
        print(f"{ablation['name']}: {error}", file=sys.stderr)


def format_difference(baseline: list[Table], ablated: list[Table], key: str) -> str:
    """Returns the mean of the paired differences in seconds, and its standard error."""
    differences = [after[key] - before[key] for before, after in zip(baseline, ablated, strict=True)]
    if not any(differences):
        return "0"
    if len(differences) == 1:
        return f"{differences[0]:+.2f}"
    return f"{statistics.mean(differences):+.2f} ± {statistics.stdev(differences) / math.sqrt(len(differences)):.2f}"


def format_ratio(baseline: list[Table], ablated: list[Table], key: str) -> str:
    """Returns the geometric mean of the paired ratios, as a change in percent."""
    pairs = zip(baseline, ablated, strict=True)
    ratios = [after[key] / before[key] for before, after in pairs if before[key] and after[key]]
    return f"{100 * (statistics.geometric_mean(ratios or [1]) - 1):+.0f}%"


def format_row(name: str, suite: str, output_directory: Path) -> str:
    """Returns the baseline's means, or an ablation's differences from them."""
    baseline, ablated = (
        [json.loads(line) for line in (output_directory / source / f"{suite}.jsonl").read_text().splitlines()]
        for source in (BASELINE, name)
    )
    time_keys, byte_keys = ["Sync", "Decision", "Vote"], ["ControlBytes", "PayloadBytes"]
    if name == BASELINE:
        cells = [f"{statistics.mean(run[key] for run in baseline):.2f}" for key in time_keys]
        cells += [f"{statistics.mean(run[key] for run in baseline) / 1e6:.2f} MB" for key in byte_keys]
    else:
        cells = [format_difference(baseline, ablated, key) for key in time_keys]
        cells += [format_ratio(baseline, ablated, key) for key in byte_keys]
    changed_count = sum(before != after for before, after in zip(baseline, ablated, strict=True))
    counts = [sum(run["LostCount"] for run in ablated), sum(bool(run["Violation"]) for run in ablated)]
    return f"| {name} | {suite} | {changed_count}/{len(ablated)} | " + " | ".join([*cells, *map(str, counts)]) + " |"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--definitions", type=Path, default=REPOSITORY / "scripts/ablations.toml")
    parser.add_argument("--ablations", default="", help="regular expression that selects ablations by name")
    parser.add_argument("--suites", nargs="+", help="replaces the suites of each ablation")
    parser.add_argument(
        "--jobs", type=int, default=1, help="number of concurrent runs; 0 only prints the results so far"
    )
    arguments = parser.parse_args()
    output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    definitions = tomllib.loads(arguments.definitions.read_text())
    selected = [ablation for ablation in definitions["ablation"] if re.search(arguments.ablations, ablation["name"])]
    work = [(ablation, arguments.suites or ablation["suites"]) for ablation in selected]
    work.insert(0, ({"name": BASELINE, "edits": []}, sorted({suite for _, suites in work for suite in suites})))
    if arguments.jobs > 0:
        for suite in work[0][1]:
            write_cases(suite, definitions, output_directory)
        with ThreadPoolExecutor(arguments.jobs) as pool:
            list(pool.map(lambda item: measure_ablation(item[0], item[1], output_directory), work))
    print(
        "| Turned off | Suite | Changed runs | Sync, s | Decision, s | Vote, s | Control | Payload | Lost | Violations |"
    )
    print("|---" * 10 + "|")
    is_complete = True
    for ablation, suites in work:
        for suite in suites:
            try:
                print(format_row(ablation["name"], suite, output_directory))
            except FileNotFoundError:
                is_complete = False
    return 0 if is_complete else 1


if __name__ == "__main__":
    sys.exit(main())
