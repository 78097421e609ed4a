"""An index over the events of one run. Times are seconds since its start."""

import bisect
import json
import math
import tomllib
from collections import Counter, defaultdict
from typing import Any, NamedTuple

Event = dict[str, Any]

WEIGHT_PREFIX_COUNT = 16384
"""The number of each fragment's weights that a record holds."""
FULL_REPUTATION = 255
REPAIR_SECONDS = 5
"""The time in which a node fetches an aggregate that it has found damaged."""
OUTAGE_STATES = {"down", "paused", "cut"}
_DROP_DETECTION_SECONDS = 31
_REGISTRATION_SECONDS = 5
_CLOSING_SECONDS = 1
"""The time from the full nodes' deadline events to the first status that shows the closing."""
_INJECTED_ERRORS = ("too many open files", "file too large")


class Interval(NamedTuple):
    """A time in which a node was `down`, `paused`, `stopping`, `connected` to a quorum, or in one of three states.

    `partial`: it reaches a quorum only through others. `cut`: it reaches none. `no_quorum`: too few nodes run.
    """

    state: str
    start: float
    end: float


class Timeline:
    """The time at which each round was first reported."""

    def __init__(self) -> None:
        self.times = [0.0]

    def add_report(self, number: int, time: float) -> None:
        self.times += [time] * (number + 1 - len(self.times))

    def get_time(self, number: int) -> float:
        return self.times[number] if number < len(self.times) else math.inf

    def get_round_before(self, time: float) -> int:
        return bisect.bisect_left(self.times, time) - 1

    def list_rounds(self) -> range:
        return range(1, len(self.times))


def get_verdict(decision: Event) -> str:
    return str(decision.get("reason", "accept"))


def describe_event(event: Event) -> str:
    times = f"t={event.get('start', event['end']):.2f}..{event['end']:.2f}"
    answer = f"{event.get('code')} {json.dumps(event.get('body', event))[:900]}"
    return f"{times} node {event.get('node')} {event.get('path', event['kind'])} {event.get('style', '')} -> {answer}"


def mask_injected_error(event: Event, limits: list[Event]) -> Event:
    """The answer 500 is documented for a disk error, so one that a limit on its node has caused counts as no answer."""
    if event.get("code") != 500 or not event["body"]["message"].endswith(_INJECTED_ERRORS):
        return event
    overlapping = [limit for limit in limits if limit["start"] <= event["end"] and event["start"] <= limit["end"]]
    return event | {"code": 0} if any(event["node"] in limit["nodes"] for limit in overlapping) else event


class Record:
    def __init__(self, events: list[Event]) -> None:
        limits = [event for event in events if event["kind"] == "resource_limit"]
        self.events = sorted((mask_injected_error(event, limits) for event in events), key=lambda event: event["end"])
        self.by_kind: dict[str, list[Event]] = defaultdict(list)
        for event in self.events:
            self.by_kind[event["kind"]].append(event)
        self.genesis, self.end = self.by_kind["genesis"][0], self.events[-1]["end"]
        parsed = tomllib.loads(self.genesis["text"])
        self.settings, self._members = parsed["settings"], parsed["member"]
        self._initial_hashes = parsed["model"].get("initial_fragment_hashes", [parsed["model"]["initial_hash"]])
        self.fragment_count = len(self._initial_hashes)
        # The nodes after the founders are light ones, which votes may add in their order.
        self.nodes = range(len(self.by_kind["topology"][0]["states"]))
        self.full = [node for node, member in enumerate(self._members) if member["full"]]
        self.quorum = 2 * len(self.full) // 3 + 1
        self.intervals = self._list_intervals()
        self.tallies: Counter[str] = Counter()
        self.maxima: dict[str, tuple[float, str]] = {}

        self.documents: dict[int, Event] = {}
        self.statuses: dict[int, list[Event]] = defaultdict(list)
        # By node, where None stands for any node.
        self.decided: dict[int | None, Timeline] = defaultdict(Timeline)
        self.finalized: dict[int | None, Timeline] = defaultdict(Timeline)
        self.deadlines: dict[int, dict[int, float]] = defaultdict(dict)
        self.closing_times: dict[int, float] = {}
        for event in self.list_replies("round", "status"):
            self._index_reply(event)
        self.amendments = {n: tomllib.loads(d["amendment"]) for n, d in self.documents.items() if d.get("amendment")}

        # By node and round.
        self.attempts: dict[tuple[int, int], list[Event]] = defaultdict(list)
        self.queued: dict[tuple[int, int], Event] = {}
        for event in self.by_kind["publish"]:
            self.attempts[event["node"], event["round"]].append(event)
            if event["code"] == 202:
                self.queued.setdefault((event["node"], event["round"]), event)

    def _index_reply(self, event: Event) -> None:
        body, node, number = event["body"], event["node"], event["body"]["round"]
        for reporter in (None, node):
            self.decided[reporter].add_report(body.get("decided_round", number), event["end"])
            self.finalized[reporter].add_report(body.get("finalized_round", 0), event["end"])
        if event["kind"] == "round":
            if not self.documents.get(number, {}).get("model_hash"):
                self.documents[number] = body
            return
        self.statuses[node].append(event)
        if shows_deadline(event):
            self.deadlines[number][node] = event["end"] + body["seconds_to_deadline"]
        if body["phase"] in ("deciding", "aggregating") and node in self.full:
            self.closing_times.setdefault(number, event["end"])

    def list_replies(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event["kind"] in kinds and event["code"] == 200]

    def record_maximum(self, name: str, seconds: float, context: str) -> None:
        self.maxima[name] = max(self.maxima.get(name, (-math.inf, "")), (round(seconds, 2), context))

    # Rounds

    def get_verdict(self, node: int, number: int) -> str | None:
        decisions = self.documents.get(number, {}).get("decisions", [])
        return get_verdict(decisions[node]) if node < len(decisions) else None

    def list_accepted(self, number: int) -> list[int]:
        return [node for node in self.nodes if self.get_verdict(node, number) == "accept"]

    def get_weights(self, number: int) -> list[int]:
        """Return 0 for a lab that is not yet a member in round `number`."""
        weights = [member.get("weight", 1) for member in self._members]
        for agreed_round, amendment in sorted(self.amendments.items()):
            weights += [member.get("weight", 1) for member in amendment.get("add", []) if agreed_round < number]
            for member in amendment.get("set_member", []) if agreed_round < number else []:
                weights[member["participant"]] = member["weight"]
        return weights + [0] * (len(self.nodes) - len(weights))

    def get_setting(self, number: int, key: str, default: Any) -> Any:
        value = self.settings.get(key, default)
        for agreed_round, amendment in sorted(self.amendments.items()):
            value = amendment.get("settings", {}).get(key, value) if agreed_round < number else value
        return value

    def get_voted_recipe(self, number: int) -> str | None:
        """Return the text that is in force in round `number`, unless that is the genesis file's."""
        texts: dict[int, str] = {}
        for agreed_round, amendment in sorted(self.amendments.items()):
            if recipe := amendment.get("recipe"):
                texts = {first_round: text for first_round, text in texts.items() if first_round <= agreed_round}
                texts[max(recipe["round"], agreed_round + 1)] = recipe["text"]
        return texts.get(max((first_round for first_round in texts if first_round <= number), default=0))

    def get_activity(self, node: int, number: int) -> Event:
        """Return the certified activity in round `number`, which is empty for an active lab that is not missing."""
        return next((a for a in self.documents.get(number, {}).get("activity", []) if a["participant"] == node), {})

    def get_counted_weights(self, number: int) -> list[int]:
        return [w * ("joining" not in self.get_activity(n, number)) for n, w in enumerate(self.get_weights(number))]

    def get_threshold_weight(self, number: int) -> int:
        weights = self.get_counted_weights(number)
        active = sum(w for node, w in enumerate(weights) if "inactive" not in self.get_activity(node, number))
        thousandths: int = round(1000 * self.get_setting(number, "min_active_weight", 1))
        return max(active, (thousandths * sum(weights) + 999) // 1000)

    def get_standing(self, node: int, number: int) -> tuple[int, int]:
        """Return the certified reputation and harm after round `number`."""
        standings = self.documents.get(number, {}).get("standings", [])
        return next(((s["reputation"], s["harm"]) for s in standings if s["participant"] == node), (FULL_REPUTATION, 0))

    def get_period_state(self, number: int) -> tuple[int, int]:
        """Return the exponent and the cooldown in round `number`."""
        state = self.documents.get(number - 1, {}).get("next_period_state", {"exponent": 0, "cooldown": 0})
        return state["exponent"], state["cooldown"]

    def get_period(self, number: int) -> int:
        return int(self.genesis["period"]) << self.get_period_state(number)[0]

    def get_deadline(self, number: int) -> float | None:
        """Return the median of the full nodes' last reported deadlines."""
        times = sorted(time for node, time in self.deadlines[number].items() if node in self.full)
        return times[(len(times) - 1) // 2] if times else None

    def has_model(self, number: int) -> bool:
        return bool(self.documents.get(number, {}).get("model_hash"))

    def get_fragment_hashes(self, number: int) -> list[str]:
        """Return the certified hashes after round `number`, or none if the record lacks its model certificate."""
        if number and not self.has_model(number):
            return []
        document = self.documents.get(number)
        return list(document.get("fragment_hashes", [document["model_hash"]]) if document else self._initial_hashes)

    def list_served_fragments(self) -> list[tuple[str, str, Event]]:
        """Return the certified hash, the digest of the served weights, and the request, for each fragment in a download."""
        served = []
        for event in self.list_replies("model", "fragment", "checkpoint"):
            if hashes := self.get_fragment_hashes(event["round"]):
                hashes = [hashes[event["fragment"]]] if "fragment" in event else hashes
                served += [(*pair, event) for pair in zip(hashes, event["body"]["weights_sha256"], strict=True)]
        return served

    def is_skipped(self, number: int) -> bool:
        document, rollback = self.documents[number], self.amendments.get(number, {}).get("rollback", {})
        return bool(document["aggregate_root"] == "00" * 32 and document["model_hash"] != rollback.get("model_hash"))

    def get_rollback_target(self, number: int) -> int | None:
        rollback = self.amendments.get(number, {}).get("rollback")
        return int(rollback["round"]) if rollback and not self.is_skipped(number) else None

    def takes_step(self, number: int) -> bool:
        weights = self.get_counted_weights(number)
        accepted = [node for node in self.list_accepted(number) if weights[node]]
        has_weight = 2 * sum(weights[node] for node in accepted) >= self.get_threshold_weight(number)
        is_cancelled = self.is_skipped(number) or self.get_rollback_target(number) is not None
        return has_weight and len(accepted) >= min(3, sum(map(bool, weights))) and not is_cancelled

    def list_steps(self, number: int) -> list[int]:
        """Return the rounds from whose steps the model of round `number` descends."""
        steps = []
        while number > 0:
            steps += [number] * self.takes_step(number)
            target = self.get_rollback_target(number)
            number = number - 1 if target is None else target
        return steps

    # Connectivity

    def _list_intervals(self) -> list[list[Interval]]:
        topologies, drops = self.by_kind["topology"], self.by_kind["drop"]
        drop_times = [min(drop["end"] + delay, self.end) for drop in drops for delay in (0, _DROP_DETECTION_SECONDS)]
        copies = [[t for t in topologies if t["end"] <= time][-1] | {"end": time} for time in drop_times]
        intervals = [[Interval("down", 0, self.end)] for _ in self.nodes]
        for topology in sorted(topologies + copies, key=lambda event: event["end"]):
            time, blocked = topology["end"], set(map(frozenset, topology["blocked"]))
            for drop in drops:
                if drop["end"] <= time < drop["end"] + _DROP_DETECTION_SECONDS - 0.1:
                    blocked |= {frozenset((a, b)) for a in drop["nodes"] for b in self.nodes if a != b}
            for history, state in zip(intervals, self._classify_nodes(topology["states"], blocked), strict=True):
                if state != history[-1].state:
                    history[-1:] = [history[-1]._replace(end=time), Interval(state, time, self.end)]
        return intervals

    def _classify_nodes(self, states: list[str], blocked: set[frozenset[int]]) -> list[str]:
        running = [node for node in self.full if states[node] in ("up", "stopping")]
        neighbors = [{other for other in running if {node, other} not in blocked} for node in self.nodes]
        reachable = neighbors
        for _ in running:
            reachable = [group.union(*(neighbors[other] for other in group)) for group in reachable]
        has_quorum = any(len(reachable[node]) >= self.quorum for node in running)

        def classify_node(node: int) -> str:
            if states[node] in ("down", "paused"):
                return states[node]
            if len(reachable[node]) < self.quorum:
                return "cut" if has_quorum or len(neighbors[node]) < len(running) else "no_quorum"
            if len(neighbors[node]) < self.quorum:
                return "partial"
            return "connected" if states[node] == "up" else "stopping"

        return list(map(classify_node, self.nodes))

    def list_intervals(self, node: int, start: float, end: float) -> list[Interval]:
        return [interval for interval in self.intervals[node] if interval.start <= end and interval.end >= start]

    def get_states(self, node: int, start: float, end: float) -> set[str]:
        return {interval.state for interval in self.list_intervals(node, start, end)}

    def get_request_states(self, event: Event) -> set[str]:
        return self.get_states(event["node"], event["start"], event["end"])

    def is_stopping(self, request: Event) -> bool:
        """Return whether `request` overlaps a clean stop of its node. Without a quorum, its state does not show that."""
        stops = (stop for stop in self.by_kind["stop"] if stop["node"] == request["node"])
        return any(stop["start"] <= request["end"] and request["start"] <= stop["end"] for stop in stops)

    def is_connected(self, node: int, start: float, end: float) -> bool:
        return self.get_states(node, start, end) == {"connected"}

    def get_connection_time(self, node: int, time: float) -> float | None:
        """Return since when `node` has been connected at `time`."""
        return next((i.start for i in self.list_intervals(node, time, time) if i.state == "connected"), None)

    def is_awaiting_quorum(self, node: int, time: float) -> bool:
        """Return whether `node` has reached no quorum directly since its last outage, and so may not sign."""
        states = [interval.state for interval in self.list_intervals(node, 0, time)]
        return states[-1] == "partial" and states[-2] in OUTAGE_STATES

    def list_disk_losses(self, node: int) -> list[tuple[float, int]]:
        """Return the time and the open round of each."""
        times = [event["end"] for event in self.by_kind["disk_loss"] if event["node"] == node]
        return [(time, self.decided[None].get_round_before(time) + 1) for time in times]

    def is_restoring(self, node: int, time: float) -> bool:
        return any(start <= time <= self.finalized[node].get_time(n) for start, n in self.list_disk_losses(node))

    def get_registration_time(self, node: int, loss_time: float) -> float:
        """Return when `node` reported its registration after the disk loss at `loss_time`, or when that was due."""
        intervals = [i for i in self.list_intervals(node, loss_time, self.end) if i.start >= loss_time]
        # A process that is interrupted at once leaves the registration to its successor.
        starts = (i.start for i in intervals if i.state == "connected" and i.end - i.start > _REGISTRATION_SECONDS)
        start = next(starts, self.end)
        reports = (e["end"] for e in self.statuses[node] if e["start"] > start and shows_registration(e["body"]))
        return min(next(reports, math.inf), start + _REGISTRATION_SECONDS)

    def may_abstain(self, node: int, number: int) -> bool:
        """A lost disk costs the rounds through the first one that closes after the node has registered."""
        previous_closing = min(self.closing_times.get(number - 1, math.inf), self.decided[None].get_time(number - 1))
        return any(
            number >= loss_round - 1 and previous_closing < self.get_registration_time(node, time) + _CLOSING_SECONDS
            for time, loss_round in self.list_disk_losses(node)
        )

    def get_clean_exit_time(self, node: int, start: float, end: float) -> float | None:
        """Return when the process that ran at `start` exited with 0, if that was before `end`."""
        exits = (e for e in self.events if e["kind"] in ("exit", "kill") and e["node"] == node and e["end"] >= start)
        first = next(exits, None)
        return first["end"] if first and first.get("exit_code") == 0 and first["end"] < end else None

    def describe_context(self, node: int, start: float, end: float) -> str:
        states = " ".join(f"{i.state}[{i.start:.2f},{i.end:.2f}]" for i in self.list_intervals(node, start, end))
        faults = [f"{event['name']}@{event['end']:.1f}" for event in self.by_kind["fault"] if event["end"] < end]
        lags, fsyncs, samples = (
            [event for event in self.by_kind[kind] if start <= event["end"] <= end + 1]
            for kind in ("recorder_lag", "slow_fsync", "cpu")
        )
        lag, fsync = (max((event["seconds"] for event in events), default=0) for events in (lags, fsyncs))
        idle, stolen = (sum(event[key] for event in samples) / max(len(samples), 1) for key in ("idle", "stolen"))
        host = f"recorder lag {lag} s, slowest fsync {fsync} s, CPUs {idle:.0%} idle and {stolen:.0%} stolen"
        return f"{states}; faults {faults[-2:]}; {host}"


def shows_registration(status: Event) -> bool:
    return bool(status.get("current") and status.get("not_signing_reason", "abstaining").startswith("abstaining"))


def shows_deadline(status: Event) -> bool:
    is_prompt = status["end"] - status["start"] < 0.2
    return bool(is_prompt and status["body"]["phase"] == "open" and status["body"]["seconds_to_deadline"] > 0)
