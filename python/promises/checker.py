"""Runs every check on a record, and prints the result."""

import json
from collections.abc import Callable

from promises import liveness, safety
from promises.record import Event, Record, describe_event

Check = Callable[[Record], safety.Assertions]
CHECKS: list[Check] = [
    *(safety.check_certificates, safety.check_agreement, safety.check_durability, safety.check_publish_answers),
    *(safety.check_accepted_updates, safety.check_minority, safety.check_honest_labs, safety.check_reports),
    *(safety.check_ledger, safety.check_standings, safety.check_period, safety.check_amendments),
    *(safety.check_activity, safety.check_recipes),
    *(safety.check_downloads, safety.check_model_inputs),
    *(liveness.check_timely_updates, liveness.check_deadlines, liveness.check_finality),
    *(liveness.check_early_end, liveness.check_freshness, liveness.check_link_alerts),
]
_PRINTED_VIOLATION_COUNT = 5
_TIMELINE_KEYS = ("round", "phase", "published", "stall_reason", "not_signing_reason", "upload_problem")


def list_violations(record: Record, check: Check) -> list[str]:
    assertions = list(check(record))
    record.tallies["assertions"] += len(assertions)
    subjects = [subject for holds, subject in assertions if not holds]
    return [subject if isinstance(subject, str) else describe_event(subject) for subject in subjects]


def report_violations(events: list[Event]) -> int:
    """Print the first violations of each check and a summary, and return the number of violations."""
    record, violation_count = Record(events), 0
    for check in CHECKS:
        violations = list_violations(record, check)
        violation_count += len(violations)
        for violation in violations[:_PRINTED_VIOLATION_COUNT]:
            print(f"VIOLATION {check.__name__} ({len(violations)}): {violation}")
    for name, (seconds, context) in sorted(record.maxima.items()):
        print(f"most {name}: {seconds} ({context})")
    counts = {"rounds": len(record.documents), "faults": len(record.by_kind["fault"]), "violations": violation_count}
    print(json.dumps(counts | {"requests": sum("code" in event for event in events)} | +record.tallies))
    return violation_count


def print_timeline(events: list[Event], start: float, end: float) -> None:
    """Print the faults, the requests that change something, and each change of a node's status."""
    summaries: dict[int, list[object]] = {}
    for event in Record(events).events:
        if not start <= event["end"] <= end or event["kind"] in ("weights", "genesis", "cpu"):
            continue
        if event["kind"] == "status" and event["code"] == 200:
            summary = [event["body"][key] for key in _TIMELINE_KEYS if key in event["body"]]
            if summaries.get(event["node"]) != summary:
                times = {key: round(value, 2) for key, value in event["body"].items() if key.startswith("seconds_to")}
                print(f"t={event['end']:.2f} node {event['node']}", *summary, times)
            summaries[event["node"]] = summary
        elif "code" not in event or event["kind"] in ("publish", "approval", "skip", "pin", "departure"):
            print(describe_event(event))
