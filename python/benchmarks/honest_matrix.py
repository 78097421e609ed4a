"""Train each case with honest labs, through Jinhollow and with float32 DiLoCo on the same batches, and compare.

Prints a Markdown table, and exits with 1 if a row misses a target. Each run is stored in the output directory and is
not repeated, so an interrupted matrix resumes.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import statistics
import sys
import tomllib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import torch
from matrix_cases import CASES, MATRIX_CASES
from matrix_labs import plan_labs
from matrix_run import Result, Run, run_alone, run_diloco, run_jinhollow

MIN_ACCEPTED_SHARE = 0.995
MIN_LAB_PAID_SHARE = 0.97
MAX_EXCESS_LOSS = 0.01
MAX_NATS_ABOVE_ALONE = 0.02
COLUMNS = [
    "Case",
    "Labs",
    "Outer step",
    "Accepted",
    "Worst lab paid",
    "DiLoCo",
    "Jinhollow",
    "Excess (range)",
    "Fastest alone",
    "Targets",
]


def list_methods(run: Run) -> list[str]:
    return ["jinhollow", "diloco", *(["alone"] if CASES[run.case].list_speeds else [])]


def get_result_path(options: argparse.Namespace, run: Run, method: str) -> Path:
    if method == "jinhollow" and options.full_nodes:
        method += f"-{options.full_nodes}"
    if method.startswith("jinhollow") and options.scoring != "probes":
        method += f"-scoring-{options.scoring}"
    name = f"{run.case}-{run.lab_count}-{run.outer_rate}-{run.outer_momentum}-{run.seed}-{method}.json"
    return Path(options.output_directory, name)


def store_result(options: argparse.Namespace, job: tuple[Run, str]) -> Path:
    torch.set_num_threads(1)
    run, method = job
    path = get_result_path(options, run, method)
    if method == "diloco":
        result = run_diloco(run)
    elif method == "alone":
        result = run_alone(run)
    else:
        record_directory = path.with_suffix("") if options.record else None
        settings = tomllib.loads("\n".join(options.set))
        network_options = {"audit": options.audit, "scoring": options.scoring, "full_nodes": options.full_nodes}
        result = run_jinhollow(run, settings, record_directory, **network_options)
    path.write_text(json.dumps(vars(result)))
    return path


def summarize_runs(options: argparse.Namespace, row: Run) -> tuple[list[object], bool]:
    """Return the table cells of `row` over all seeds, and whether it meets the targets."""
    runs = [replace(row, seed=seed) for seed in options.seeds]
    results, baselines, *alone = (
        [Result(**json.loads(get_result_path(options, run, method).read_text())) for run in runs]
        for method in list_methods(row)
    )
    published = sum((Counter(result.published_counts) for result in results), Counter[int]())
    accepted = sum((Counter(result.accepted_counts) for result in results), Counter[int]())
    paid = sum((Counter(result.paid_counts) for result in results), Counter[int]())
    worst_share = min(paid[lab] / count for lab, count in published.items())
    excesses = [result.final_loss / other.final_loss - 1 for result, other in zip(results, baselines, strict=True)]
    is_accepted = accepted.total() >= MIN_ACCEPTED_SHARE * published.total() and worst_share >= MIN_LAB_PAID_SHARE
    meets_targets = is_accepted and statistics.mean(excesses) <= MAX_EXCESS_LOSS
    loss, *alone_loss = (statistics.mean(result.final_loss for result in group) for group in [results, *alone])
    meets_targets &= all(loss <= other + MAX_NATS_ABOVE_ALONE for other in alone_loss)
    return [
        f"`{row.case}`",
        row.lab_count,
        f"{row.outer_rate}, {row.outer_momentum}",
        f"{accepted.total()} of {published.total()}",
        f"{worst_share:.1%}",
        f"{statistics.mean(result.final_loss for result in baselines):.3f}",
        f"{loss:.3f}",
        f"{statistics.mean(excesses):+.2%} ({min(excesses):+.2%} to {max(excesses):+.2%})",
        "".join(f"{other:.3f}" for other in alone_loss),
        "met" if meets_targets else "**missed**",
    ], meets_targets


def parse_outer_step(text: str) -> tuple[float, float]:
    rate, momentum = text.split(",")
    return float(rate), float(momentum)


def choose_outer_step(case: str, lab_count: int) -> tuple[float, float]:
    """Return the rate and the momentum that `jinhollow genesis create` chooses for the weights of a case."""
    _, weights = plan_labs(CASES[case], lab_count, None)
    return 0.7 if 2 * max(weights) > sum(weights) else 1.0, 0.5


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--texts", type=Path, required=True, help="directory with one .txt file per language")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(MATRIX_CASES))
    parser.add_argument("--labs", nargs="+", type=int, default=[6, 32])
    parser.add_argument("--full-nodes", type=int, default=0, help="full nodes that audit (default: the labs)")
    parser.add_argument("--seeds", nargs="+", type=int, default=[101, 102, 103])
    parser.add_argument("--outer", nargs="+", type=parse_outer_step, metavar="RATE,MOMENTUM")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a genesis setting, as TOML")
    parser.add_argument("--audit", choices=["off", "full"], default="full")
    parser.add_argument("--scoring", choices=["off", "anomalies", "updates", "probes"], default="probes")
    parser.add_argument("--record", action="store_true", help="also store every update")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--autocast", action="store_true", help="bfloat16 on the CPU; faster with AVX-512 BF16")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="concurrent runs")
    parser.add_argument("--threads", type=int, default=1, help="labs of one run that train concurrently")
    parser.add_argument(
        "--shard", nargs=2, type=int, metavar=("INDEX", "COUNT"), help="store only this share of the runs; no table"
    )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    rows = [
        Run(case, lab_count, 0, rate, momentum, options.texts, options.device, options.threads, options.autocast)
        for case, lab_count in itertools.product(options.cases, options.labs)
        for rate, momentum in options.outer or [choose_outer_step(case, lab_count)]
    ]
    jobs = [(replace(row, seed=seed), method) for row in rows for seed in options.seeds for method in list_methods(row)]
    jobs.sort(key=lambda job: -job[0].lab_count * CASES[job[0].case].round_count)
    shard_index, shard_count = options.shard or (0, 1)
    jobs = [job for job in jobs[shard_index::shard_count] if not get_result_path(options, *job).exists()]
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        for path in pool.map(partial(store_result, options), jobs):
            print("stored", path, file=sys.stderr)
    if options.shard:
        return
    table, verdicts = zip(*(summarize_runs(options, row) for row in rows), strict=True)
    for cells in [COLUMNS, ["---"] * len(COLUMNS), *table]:
        print("|", " | ".join(map(str, cells)), "|")
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
