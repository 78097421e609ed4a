"""Checks that rounds end in time, that no timely update is lost, and that a node's advice is true."""

import math

from promises.record import OUTAGE_STATES, Event, Record, shows_deadline
from promises.safety import Assertions

FINALITY_SECONDS = 60
RECONNECT_SECONDS = 3.2
SAMPLING_SECONDS = 4
"""The time after an outage in which samples correct a late deadline."""


def check_timely_updates(record: Record) -> Assertions:
    """The update of a lab that follows `seconds_to_publish` is accepted, unless a fault of its own node excuses it."""
    for number in filter(record.has_model, record.documents):
        for node, weight in enumerate(record.get_weights(number)):
            if weight and record.get_verdict(node, number) == "accept":
                record.tallies["updates accepted"] += 1
                closing_time = record.closing_times.get(number, 0)
                is_down = record.get_states(node, closing_time - 1, record.decided[None].get_time(number)) == {"down"}
                record.tallies["updates accepted while their node was down"] += is_down
                yield True, ""
            elif weight:
                excuse = find_excuse(record, node, number)
                record.tallies[f"updates lost: {excuse or 'WITHOUT EXCUSE'}"] += 1
                yield excuse is not None, describe_loss(record, node, number)


def find_excuse(record: Record, node: int, number: int) -> str | None:
    attempts = [event for event in record.attempts.get((node, number), []) if event["style"] != "late"]
    queued, decision_time = record.queued.get((node, number)), record.decided[None].get_time(number)
    deadline = min(record.get_deadline(number) or decision_time, decision_time)
    if attempts and attempts[0]["style"] == "replay":
        return "replay"
    if queued and is_advised(record, queued):
        # A node that is back RECONNECT_SECONDS before the closing, or before the decision if its header was timely,
        # has had the time to deliver its update.
        last_chance = (
            decision_time if record.get_verdict(node, number) == "rejected" else deadline
        ) - RECONNECT_SECONDS
        start = last_chance if queued["end"] < last_chance else queued["start"]
        if exit_time := record.get_clean_exit_time(node, queued["start"], decision_time):
            # Exit code 0 says that the update is stored, unless the round is decided.
            has_failed = bool(record.get_states(node, queued["start"], exit_time - 0.1) & OUTAGE_STATES)
        else:
            has_failed = bool(record.get_states(node, start, decision_time) & OUTAGE_STATES)
        has_failed |= any(record.is_awaiting_quorum(node, time) for time in (last_chance, decision_time))
        losses = [
            e for e in record.by_kind["disk_loss"] + record.by_kind["payload_loss"] if e.get("node", node) == node
        ]
        has_failed |= any(queued["start"] <= loss["end"] <= decision_time for loss in losses)
        return "outage after a timely 202" if has_failed else None
    plans = [event for event in record.by_kind["plan"] if (event["node"], event["round"]) == (node, number)]
    if any(event["style"] == "straggler" for event in plans + attempts[:1]):
        return "published after the advice on purpose"
    opening_time = record.finalized[None].get_time(number - 1)
    start = max(opening_time, deadline - record.get_period(number) / 2) - 1
    if record.get_states(node, start, decision_time) & {*OUTAGE_STATES, "stopping"}:
        return "outage before the deadline"
    if record.may_abstain(node, number) or record.is_awaiting_quorum(node, deadline):
        return "not signing after a lost disk or without a quorum"
    if has_crashed(record, node, number):
        return "crash in the round"
    delays = [event for event in record.by_kind["delay"] if str(node) in event["delays"]]
    if any(event["start"] < deadline and event["end"] > opening_time for event in delays):
        return "delayed links left no time" if get_advised_time(record, node, number, decision_time) is None else None
    return None


def has_crashed(record: Record, node: int, number: int) -> bool:
    """Return whether `node` first reached a quorum after a crash in round `number`, which it then may skip."""
    start, end = (record.decided[None].get_time(n) for n in (number - 1, number))
    for kill in record.by_kind["kill"]:
        if kill["node"] == node and kill["end"] < end:
            intervals = record.list_intervals(node, kill["end"] + 0.001, record.end)
            times = [i.start for i in intervals if i.state == "connected" and i.start >= kill["end"]]
            if min(times, default=math.inf) > start - RECONNECT_SECONDS:
                return True
    return False


def get_advised_time(record: Record, node: int, number: int, time: float) -> float | None:
    """Return the time by which `node` had last advised before `time` to publish, unless that was always over."""
    statuses = [e for e in record.statuses[node] if e["end"] <= time and e["body"]["round"] == number]
    # A node that is not current has not sampled the deadline, so docs/guarantees.md promises nothing of its advice.
    advice = [(e["end"], e["body"]["seconds_to_publish"]) for e in statuses if e["body"]["current"]]
    times = [end + seconds for end, seconds in advice if seconds > 0]
    return times[-1] if times else None


def is_advised(record: Record, publish: Event) -> bool:
    advised_time = get_advised_time(record, publish["node"], publish["round"], publish["start"])
    return advised_time is not None and publish["start"] < advised_time + 0.15


def describe_loss(record: Record, node: int, number: int) -> str:
    attempts = [(e["start"], e["style"], e["code"]) for e in record.attempts.get((node, number), [])]
    explanations = [e["body"] for e in record.by_kind["explanation"] if (e["round"], e["code"]) == (number, 200)]
    refusals = {(r["reason"], *r["refusers"]) for x in explanations if x["participant"] == node for r in x["refusals"]}
    start, end = record.finalized[None].get_time(number - 1), record.decided[None].get_time(number)
    advised_time = get_advised_time(record, node, number, attempts[0][0] if attempts else end)
    return (
        f"node {node} is {record.get_verdict(node, number)} in round {number}: opened {start}, advised {advised_time}, "
        f"deadline {record.get_deadline(number)}, closed {record.closing_times.get(number)}, decided {end}; "
        f"attempts {attempts[:1] + attempts[1:][-1:]}; refusals {sorted(refusals)[:2]}; "
        f"{record.describe_context(node, start - 5, end)}"
    )


def check_deadlines(record: Record) -> Assertions:
    """A process's deadline only falls, and is within 2 s of the network's while a quorum stays connected."""
    for node, statuses in record.statuses.items():
        bounds: dict[tuple[int, int], float] = {}
        for event in filter(shows_deadline, statuses):
            number, remaining = event["body"]["round"], event["body"]["seconds_to_deadline"]
            if number < 2:
                continue
            bound = bounds.get(key := (number, event["start_count"]), math.inf)
            yield event["start"] + remaining < bound + 0.05, event
            bounds[key] = event["end"] + remaining
            start, end = record.closing_times.get(number - 1, 0) - 1, record.decided[None].get_time(number)
            has_quorum = sum(record.is_connected(other, start, end) for other in record.full) >= record.quorum
            error = event["end"] + remaining - (record.get_deadline(number) or math.nan)
            settling_seconds = SAMPLING_SECONDS if error > 0 else 1
            if has_quorum and record.is_connected(node, event["start"] - settling_seconds, event["end"]):
                context = f"node {node} t={event['end']}"
                record.record_maximum("seconds of deadline error", abs(error), context)
                yield not abs(error) >= 2, f"{context}: {error:+.2f} s; {record.describe_context(node, start, end)}"


def check_finality(record: Record) -> Assertions:
    """A connected node holds the decision and the model within 60 s of the deadline or of its reconnection."""
    for number in range(1, len(record.finalized[None].times) + 1):
        deadline = record.get_deadline(number) or record.finalized[None].get_time(number - 1) + record.get_period(
            number
        )
        for node in record.nodes:
            for name, timelines in (("decision", record.decided), ("model", record.finalized)):
                time = min(timelines[node].get_time(number), record.end)
                if (connection_time := record.get_connection_time(node, time)) is not None:
                    seconds = time - max(min(deadline, record.closing_times.get(number, math.inf)), connection_time)
                    context = f"node {node} round {number} t={time}"
                    record.record_maximum(f"seconds to the {name}", seconds, context)
                    yield seconds <= FINALITY_SECONDS, f"{context}: the {name} took {seconds:.1f} s"
    for event in record.by_kind["stall"]:
        yield False, f"t={event['end']}: {event['cause']}"


def check_early_end(record: Record) -> Assertions:
    """Without a fault or a limited link, a round has its model within 5 s of the last lab's update."""
    for number in [] if record.by_kind["uplink_limit"] else record.finalized[None].list_rounds():
        replies = [record.queued.get((node, number)) for node, w in enumerate(record.get_weights(number)) if w]
        if all(replies):
            start, end = max(reply["start"] for reply in replies if reply), record.finalized[None].get_time(number)
            is_delayed = any(event["start"] < end and event["end"] > start - 3 for event in record.by_kind["delay"])
            if not is_delayed and all(record.is_connected(node, start - 3, end) for node in record.nodes):
                context = f"round {number} t={end}"
                record.record_maximum("seconds from the last update to the model", end - start, context)
                yield end - start < 5, f"{context}: {end - start:.1f} s; {record.describe_context(0, start, end)}"


def check_freshness(record: Record) -> Assertions:
    """`current` is true in time and not for too long, and a confirmed status has every earlier finalized round."""
    stale_since: dict[int, float] = {}
    for event in record.by_kind["status"]:
        node, status, start, is_confirmed = event["node"], event["body"], event["start"], "confirm" in event["path"]
        if is_confirmed and event["code"] and "paused" not in (states := record.get_request_states(event)):
            yield event["end"] - start < 21.5 and (event["code"] == 200 or states != {"connected"}), event
        if event["code"] != 200:
            continue
        yield event["is_current"] == status["current"] and status["round"] == status["finalized_round"] + 1, event
        lag = start - record.finalized[None].get_time(status["round"])
        yield lag <= 0 or not is_confirmed, event
        if status["current"]:
            stale_since.pop(node, None)
            record.record_maximum("seconds current while behind", max(lag, 0), f"node {node} t={start}")
            yield lag < 185, event
            continue
        yield "stall_reason" in status and status["phase"] not in ("open", "deciding", "aggregating", "paused"), event
        if (connection_time := record.get_connection_time(node, start)) is not None:
            seconds = start - max(connection_time, stale_since.setdefault(node, start))
            record.record_maximum("seconds not current while connected", seconds, f"node {node} t={start}")
            yield seconds < FINALITY_SECONDS, event
    for event in record.list_replies("ledger"):
        if "last_round" not in event["path"] and not event["is_current"]:
            statuses = [e["body"] for e in record.statuses[event["node"]] if abs(e["end"] - event["end"]) < 0.6]
            yield any(status["current"] for status in statuses), event


def check_link_alerts(record: Record) -> Assertions:
    """No lab reports a slow link unless the proxy limits its uplink."""
    limited = {node for event in record.by_kind["uplink_limit"] for node in event["nodes"]}
    for node in set(record.nodes) - limited:
        reports = [(event["end"], event["body"].get("upload_problem", "")) for event in record.statuses[node]]
        alerts = [(time, text) for time, text in reports if "links need" in text or "delivers only" in text]
        yield not alerts, f"node {node} reports {alerts[:1]}"
