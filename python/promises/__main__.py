"""Run from python/ as `PYTHONPATH=src python -m promises`. The exit code is 1 if a promise is violated."""

import argparse
import asyncio
import dataclasses
import gzip
import json
import sys
from pathlib import Path

from promises.checker import print_timeline, report_violations
from promises.recorder import FAULTS, PROFILES, Options, record_history

_RECORD_NAME = "record.json.gz"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a network and check it")
    run.add_argument("binary", type=Path)
    run.add_argument("directory", type=Path, help="a new directory for the record and the nodes' logs")
    run.add_argument("--profile", choices=PROFILES, default=Options.profile, help="the set of faults")
    run.add_argument("--faults", choices=FAULTS, nargs="+", default=(), metavar="NAME", help="replaces the profile's")
    run.add_argument("--settings", nargs="+", default=(), metavar="KEY=VALUE", help="of the genesis file")
    for field in dataclasses.fields(Options):
        flag = "--" + field.name.replace("_", "-")
        if field.type is bool:
            run.add_argument(flag, action="store_true")
        elif field.type in (int, float):
            run.add_argument(flag, type=field.type, default=field.default, help="(default: %(default)s)")
    commands.add_parser("check", help="check a stored record").add_argument("directory", type=Path)
    timeline = commands.add_parser("timeline", help="print what happened between two times")
    for name, parse in (("directory", Path), ("start", float), ("end", float)):
        timeline.add_argument(name, type=parse)
    return parser.parse_args()


def main() -> int:
    arguments = vars(parse_arguments())
    command, path = arguments.pop("command"), arguments["directory"] / _RECORD_NAME
    if command == "run":
        recorded_events = asyncio.run(record_history(Options(**arguments)))
        path.write_bytes(gzip.compress(json.dumps(recorded_events).encode(), compresslevel=1))
    events = json.loads(gzip.decompress(path.read_bytes()))
    if command == "timeline":
        print_timeline(events, arguments["start"], arguments["end"])
        return 0
    return int(report_violations(events) > 0)


if __name__ == "__main__":
    sys.exit(main())
