"""Run the attacks of `jinhollow attack-matrix` on a PyTorch model, and print a Markdown table.

Each run is stored in the output directory and is not repeated, so an interrupted matrix resumes. Use one
directory for each choice of the attackers and the settings.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import tomllib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import torch
from honest_matrix import parse_outer_step
from matrix_cases import CASES
from matrix_labs import Coalition
from matrix_run import Result, Run, run_jinhollow

BASELINE = "absent"
COLUMNS = ["Attack", "Excess loss (range)", "Forged updates paid from round 5, %", "Honest updates paid"]


def get_result_path(options: argparse.Namespace, attack: str, seed: int) -> Path:
    name = f"{options.case}-{options.labs}-{options.audit}-{options.scoring}-{attack}-{seed}.json"
    return Path(options.output_directory, name.replace(":", "_").replace("=", "_"))


def store_result(options: argparse.Namespace, job: tuple[str, int]) -> None:
    torch.set_num_threads(1)
    attack, seed = job
    rate, momentum = options.outer
    attacker_count = round(options.attacker_share * options.labs)
    coalition = Coalition(attacker_count, options.overstatement) if options.weighted else None
    run = Run(
        options.case, options.labs, seed, rate, momentum, options.texts, options.device, 1, options.autocast, coalition
    )
    settings = tomllib.loads("\n".join(options.set))
    result = run_jinhollow(
        run,
        settings,
        attack=attack,
        attacker_share=options.attacker_share,
        censor=options.censor,
        audit=options.audit,
        scoring=options.scoring,
        first_attack_round=options.first_attack_round,
        full_nodes=options.full_nodes,
    )
    get_result_path(options, attack, seed).write_text(json.dumps(vars(result)))


def load_results(options: argparse.Namespace, attack: str) -> list[Result]:
    return [Result(**json.loads(get_result_path(options, attack, seed).read_text())) for seed in options.seeds]


def summarize_attack(options: argparse.Namespace, attack: str) -> list[str]:
    results, baselines = load_results(options, attack), load_results(options, BASELINE)
    excesses = [result.final_loss - other.final_loss for result, other in zip(results, baselines, strict=True)]
    honest_count = options.labs - round(options.attacker_share * options.labs)
    totals = Counter[str]()
    for result in results:
        totals["published"] += sum(count for lab, count in result.published_counts.items() if int(lab) < honest_count)
        totals["paid"] += sum(count for lab, count in result.paid_counts.items() if int(lab) < honest_count)
        totals.update(forged=result.forged_count, forged_paid=result.forged_paid_count)
    return [
        f"`{attack}`",
        f"{statistics.mean(excesses):+.3f} ({min(excesses):+.3f} to {max(excesses):+.3f})",
        f"{100 * totals['forged_paid'] / max(totals['forged'], 1):.3g}",
        f"{totals['paid']} of {totals['published']}",
    ]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("attacks", nargs="+", metavar="KIND[:KEY=VALUE]")
    parser.add_argument("--texts", type=Path, required=True, help="directory with one .txt file per language")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--case", choices=CASES, default="gpt_1m")
    parser.add_argument("--labs", type=int, default=20)
    parser.add_argument("--attacker-share", type=float, default=0.3)
    parser.add_argument("--weighted", action="store_true", help="the attackers share just under a third of the weight")
    parser.add_argument("--overstatement", type=float, default=1, help="with --weighted: their weight per compute")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a genesis setting, as TOML")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--autocast", action="store_true", help="bfloat16 on the CPU; faster with AVX-512 BF16")
    parser.add_argument("--censor", action="store_true", help="attackers endorse and approve only forged updates")
    parser.add_argument("--seeds", nargs="+", type=int, default=[201, 202])
    parser.add_argument("--outer", type=parse_outer_step, default=(1.0, 0.5), metavar="RATE,MOMENTUM")
    parser.add_argument("--audit", choices=["off", "basic", "full"], default="full")
    parser.add_argument("--scoring", choices=["off", "anomalies", "updates", "probes"], default="probes")
    parser.add_argument("--first-attack-round", type=int, default=1)
    parser.add_argument("--full-nodes", type=int, default=0, help="full nodes that audit (default: the labs)")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    jobs = [(attack, seed) for attack in dict.fromkeys([BASELINE, *options.attacks]) for seed in options.seeds]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")) as pool:
        list(pool.map(partial(store_result, options), [j for j in jobs if not get_result_path(options, *j).exists()]))
    for cells in [COLUMNS, ["---"] * len(COLUMNS), *(summarize_attack(options, attack) for attack in options.attacks)]:
        print("|", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
