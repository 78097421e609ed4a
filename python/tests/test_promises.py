"""Each check of python/promises detects a doctored record of a real network."""

import asyncio
import json
from collections.abc import Callable
from pathlib import Path

from promises import liveness, safety
from promises.checker import CHECKS, Check, list_violations
from promises.record import Event, Record
from promises.recorder import Options, record_history

NODE, ROUND = 1, 2


def list_documents(record: Record) -> list[Event]:
    return [event["body"] for event in record.list_replies("round") if event["round"] == ROUND]


def get_last_status(record: Record) -> Event:
    return record.statuses[NODE][-1]


def update_all(objects: list[Event], **values: object) -> None:
    for element in objects:
        element.update(values)


def exclude_update(record: Record) -> None:
    for document in list_documents(record):
        document["decisions"][NODE] = {"participant": NODE, "outcome": "exclude", "reason": "missing"}


def remove_signature(record: Record) -> None:
    del list_documents(record)[-1]["certificate"]["signatures"][record.quorum - 1 :]


def postpone_deadlines(record: Record) -> None:
    for event in record.statuses[NODE]:
        event["body"]["seconds_to_deadline"] += 3 * event["body"]["round"]


def advance_updates(record: Record) -> None:
    for event in record.by_kind["publish"]:
        event["start"] -= 6
    update_all(record.by_kind["topology"], states=["up"] * len(record.nodes), end=-10)


def make_confirmed_status_stale(record: Record) -> None:
    get_last_status(record)["path"] = "status?confirm=true"
    get_last_status(record)["body"].update(round=1, finalized_round=0)


DOCTORINGS: dict[Check, Callable[[Record], None]] = {
    safety.check_certificates: remove_signature,
    safety.check_agreement: lambda record: get_last_status(record)["body"].update(finalized_round=1),
    safety.check_downloads: lambda record: record.list_replies("checkpoint")[-1]["body"]["computed_hashes"].reverse(),
    safety.check_durability: lambda record: record.list_replies("round")[-1].update(round=1, code=404),
    safety.check_publish_answers: lambda record: update_all(
        record.attempts[NODE, ROUND], code=409, body={"code": "late"}
    ),
    safety.check_accepted_updates: lambda record: record.queued[NODE, ROUND]["body"].update(payload_hash="00"),
    safety.check_minority: lambda record: update_all(
        record.by_kind["topology"], blocked=[[a, b] for a in record.nodes for b in record.nodes if a != b]
    ),
    safety.check_honest_labs: lambda record: record.by_kind["evidence"][0].update(body=[{"participant": NODE}]),
    safety.check_reports: exclude_update,
    safety.check_ledger: lambda record: record.by_kind["ledger"][-1]["body"]["entries"][0].update(credit=1000),
    safety.check_standings: lambda record: update_all(
        list_documents(record), standings=[{"participant": NODE, "reputation": 9, "harm": 0}]
    ),
    safety.check_period: lambda record: update_all(
        list_documents(record), next_period_state={"exponent": 1, "cooldown": 64}
    ),
    safety.check_activity: lambda record: update_all(
        list_documents(record), activity=[{"participant": NODE, "inactive": True}]
    ),
    safety.check_recipes: lambda record: record.statuses[NODE][-1]["body"].update(finalized_round=1, recipe_hash="00"),
    safety.check_amendments: lambda record: update_all(list_documents(record), amendment="unban = [1]"),
    safety.check_model_inputs: exclude_update,
    liveness.check_timely_updates: exclude_update,
    liveness.check_deadlines: postpone_deadlines,
    liveness.check_finality: lambda record: record.events[-1].update(end=record.end + 100),
    liveness.check_early_end: advance_updates,
    liveness.check_freshness: make_confirmed_status_stale,
    liveness.check_link_alerts: lambda record: get_last_status(record)["body"].update(
        upload_problem="the uplink delivers only 1 Mbit/s"
    ),
}


def test_each_check_detects_a_doctored_record(binary: Path, tmp_path: Path) -> None:
    options = Options(
        binary, tmp_path / "run", "none", full_nodes=4, light_nodes=1, fragments=2, seconds=10, early_share=1
    )
    encoded = json.dumps(asyncio.run(record_history(options)))
    for check in CHECKS:
        record = Record(json.loads(encoded))
        violations = list_violations(record, check)
        DOCTORINGS[check](record)
        assert len(list_violations(Record(record.events), check)) > len(violations), check.__name__
    # No limit was injected, so a node that runs out of descriptors is at fault.
    record = Record(json.loads(encoded))
    record.by_kind["evidence"][0].update(code=500, body={"message": "too many open files"})
    assert list_violations(Record(record.events), safety.check_honest_labs)
