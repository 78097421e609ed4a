#!/usr/bin/env python3
"""Runs every adversary, and mixes of them, on one network, and checks the limits of docs/guarantees.md.

Each case is the network's scenario plus adversaries in its last round, which is the one that is measured. The output
directory keeps each case's scenario, log and report. A case whose report exists is not run again.
"""

import argparse
import json
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
# A test keeps these lists equal to those of package scenario. Of the attacks on an update's values, which the attack
# matrix covers, they have one that every node refuses and one that half of the nodes refuse.
# ruff: noqa: SIM905
NODE_KINDS = """
    censor early_cut endorse_all event_flood false_deadline fetch_only fork fork_bomb frame lie_to_joiner
    mutate_messages repeat_messages silent slow_serve split_votes twin wrong_model
""".split()
LAB_KINDS = """
    borderline drip equivocate equivocate_after_accept late malformed scale stagger_keys stale_base withhold
    withhold_key withhold_piece
""".split()
# Each mix has two kinds of full node, which share f nodes, and two kinds of lab.
MIXES = [
    (["censor", "wrong_model"], ["malformed", "drip"]),
    (["slow_serve", "early_cut"], ["drip", "stagger_keys"]),
    (["fork_bomb", "repeat_messages"], ["equivocate", "withhold_key"]),
    (["mutate_messages", "false_deadline"], ["late", "withhold_piece"]),
    (["silent", "split_votes"], ["borderline", "withhold"]),
]
FAULTY_NODES, FAULTY_LABS, VICTIMS = "f of full", "f of all", "10% of not f of full"
BASELINE = "none"
FINALITY_SECONDS, SPARE_SECONDS = 60, 10


def split_nodes(kinds: list[str], nodes: str) -> list[tuple[str, str]]:
    """Returns each kind with its nodes. Half of the nodes run the first kind as well as the second."""
    return list(zip(kinds, [f"50% of {nodes}", nodes], strict=True))


def list_cases() -> dict[str, list[tuple[str, str]]]:
    """Returns the kinds and nodes of each case's adversaries, by the name of the case."""
    cases: dict[str, list[tuple[str, str]]] = {BASELINE: []}
    for kinds, many, one in (NODE_KINDS, FAULTY_NODES, "1 of full"), (LAB_KINDS, FAULTY_LABS, "1 of all"):
        cases |= {f"one-{kind}": [(kind, one)] for kind in kinds}
        cases |= {f"third-{kind}": [(kind, many)] for kind in kinds}
    for node_kinds, lab_kinds in MIXES:
        name = "mix-" + "-".join(node_kinds + lab_kinds)
        cases[name] = split_nodes(node_kinds, FAULTY_NODES) + split_nodes(lab_kinds, "20% of all")
    return cases


def run_case(arguments: argparse.Namespace, name: str, adversaries: list[tuple[str, str]]) -> dict | None:
    """Returns the case's report, or None if it has none."""
    text = arguments.network.read_text()
    last_round = tomllib.loads(text)["rounds"]
    for kind, nodes in adversaries:
        text += f'\n[[adversary]]\nkind = "{kind}"\nnodes = "{nodes}"\nrounds = "{last_round}"\n'
        # A lone adversary attacks every honest lab.
        if (kind in NODE_KINDS and len(adversaries) > 1) or kind == "early_cut":
            text += f'victims = "{VICTIMS}"\n'
    scenario_path, report_path = arguments.output / f"{name}.toml", arguments.output / f"{name}.json"
    scenario_path.write_text(text)
    if arguments.command != "none" and not report_path.exists():
        command = [arguments.binary, arguments.command, "--scenario", scenario_path, "--report", report_path]
        with (arguments.output / f"{name}.log").open("w") as log:
            subprocess.run(command + arguments.flags, stdout=log, stderr=log, check=False)
    return json.loads(report_path.read_text()) if report_path.exists() else None


def check_case(name: str, report: dict | None, baseline: dict | None, max_added_seconds: float) -> bool:
    """Prints the case's figures and the limits that it exceeds. Returns whether it has passed."""
    if not report or not baseline or len(report["rounds"]) < len(baseline["rounds"]):
        print(f"FAIL  {name}: the run, or that without adversaries, did not finish", flush=True)
        return False
    measured = report["rounds"][-1]
    sync_seconds, decision_seconds = measured["sync_seconds"]["p99"], measured["deadline_to_decision_seconds"]["max"]
    added_seconds = sync_seconds - baseline["rounds"][-1]["sync_seconds"]["p99"]
    problems = [violation["detail"] for violation in report["violations"]]
    if "lost" in measured["honest_labs"]:
        problems.append(f"labs {measured['honest_labs']['lost'][:60]} are lost")
    if not name.startswith("mix-") and decision_seconds > FINALITY_SECONDS - SPARE_SECONDS:
        problems.append(f"the decision leaves under {SPARE_SECONDS} s to spare")
    if name.startswith("one-") and added_seconds > max_added_seconds:
        problems.append(f"adds more than {max_added_seconds} s")
    print(
        f"{'FAIL' if problems else 'ok':5} {name:32} accepted {measured['timely_honest_accepted_count']}"
        f"/{measured['timely_honest_count']} of {measured['honest_count']}  sync {sync_seconds:.1f} s"
        f" ({added_seconds:+.1f})  decision {decision_seconds:.1f} s  {'; '.join(problems[:3])}",
        flush=True,
    )
    return not problems


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Further flags, such as --full-nodes, go to jinhollow."
    )
    parser.add_argument("output", type=Path, help="the output directory")
    parser.add_argument(
        "--command",
        choices=["simulate", "localnet", "none"],
        default="simulate",
        help="none only writes the scenarios and checks the reports that exist, as for runs on several hosts",
    )
    parser.add_argument("--network", type=Path, default=REPOSITORY / "scenarios/adversaries/network.toml")
    parser.add_argument("--cases", default="", help="a regular expression for the names of the cases")
    parser.add_argument("--jobs", type=int, default=1, help="the number of cases that run at once")
    parser.add_argument("--max-added", type=float, default=4, help="the seconds that one node or lab may add")
    arguments, flags = parser.parse_known_args()
    arguments.flags, arguments.binary = flags, arguments.output.resolve() / "jinhollow"
    arguments.output.mkdir(parents=True, exist_ok=True)
    subprocess.run(["go", "build", "-C", REPOSITORY, "-o", arguments.binary, "./cmd/jinhollow"], check=True)
    cases = {name: case for name, case in list_cases().items() if name == BASELINE or re.search(arguments.cases, name)}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        reports = {name: executor.submit(run_case, arguments, name, case) for name, case in cases.items()}
        baseline = reports[BASELINE].result()
        results = [check_case(name, report.result(), baseline, arguments.max_added) for name, report in reports.items()]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
