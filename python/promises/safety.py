"""Checks that answers are certified, consistent and durable. Each yields whether an assertion holds, and its subject."""

import hashlib
import json
import math
import operator
import re
import struct
from collections import defaultdict
from collections.abc import Iterator, Sequence

from jinhollow_verify import InvalidDocumentError, parse_genesis, verify_document
from jinhollow_verify.documents import encode_activity
from jinhollow_verify.encoding import compute_hash, encode_prefix
from promises.record import FULL_REPUTATION, REPAIR_SECONDS, WEIGHT_PREFIX_COUNT, Event, Record, Timeline, get_verdict
from promises.updates import decode_values, quantize_values

Assertions = Iterator[tuple[bool, Event | str]]

CHECKPOINT_CYCLE_COUNT, RETAINED_CYCLE_COUNT = 4, 8
REPUTATION_RECOVERY = 8
MAX_PAID_HARM = 127
MAX_FREE_HARM = 64
"""A greater harm caps the reputation."""
_STATEMENT_HASHES = (
    "previous_digest",
    "table_root",
    "bans_digest",
    "config_digest",
    "next_config_digest",
    "next_seed",
    "sessions_digest",
)
_MODEL_KEYS = ("model_hash", "fragment_hashes", "aggregate_root", "standings")


def check_certificates(record: Record) -> Assertions:
    """Every document verifies against the genesis file, and is that of the requested round."""
    genesis = parse_genesis(record.genesis["text"].encode())
    for event in {(e["round"], json.dumps(e["body"])): e for e in record.list_replies("round", "origin")}.values():
        try:
            verify_document(genesis, event["body"])
        except InvalidDocumentError as error:
            yield False, f"node {event['node']} {event['path']}: {error}"
        else:
            yield event["body"]["round"] == event["round"], event
    for event in record.by_kind["handover"]:
        if record.has_model(event["round"]):
            signers = {s["signer"] for s in record.documents[event["round"]]["model_certificate"]["signatures"]}
            record.tallies["models signed by a successor"] += not signers.isdisjoint(event["successors"])


def compute_decision_digest(document: Event) -> bytes:
    prefix = encode_prefix("decision-v3", bytes.fromhex(document["network_id"])) + struct.pack(">Q", document["round"])
    hashes, period = bytes.fromhex("".join(document[key] for key in _STATEMENT_HASHES)), document["next_period_state"]
    activity = encode_activity(document, len(document["decisions"]))
    return compute_hash(prefix + hashes + bytes([period["exponent"], period["cooldown"]]) + activity)


def check_agreement(record: Record) -> Assertions:
    """Each round has one decision, one model hash and one set of weights, in one chain."""
    digests: dict[str, str] = {}
    for fragment_hash, digest, event in record.list_served_fragments():
        yield digests.setdefault(fragment_hash, digest) == digest, event
        yield event["kind"] != "fragment" or event["etag"] == fragment_hash, event
    size, indexes = record.genesis["parameter_count"], range(record.fragment_count)
    for event in record.list_replies("network"):
        yield (
            event["body"]["fragments"] == [[{"name": "w", "first_row": i * size, "row_count": size}] for i in indexes],
            event,
        )
    for event in record.list_replies("round", "origin"):
        if document := record.documents.get(event["round"]):
            keys = (
                *_STATEMENT_HASHES,
                "next_period_state",
                "activity",
                *_MODEL_KEYS * bool(event["body"].get("model_hash")),
            )
            yield all(event["body"].get(key) == document.get(key) for key in keys), event
    for event in record.list_replies("status"):
        if record.has_model(number := event["body"]["finalized_round"]):
            yield event["body"]["model_hash"] == record.documents[number]["model_hash"], event
            yield event["body"]["fragment_hashes"] == record.get_fragment_hashes(number), event
        yield event["body"]["fragment"] == event["body"]["round"] % record.fragment_count, event
    for number, document in record.documents.items():
        previous = record.documents.get(number - 1)
        digest = compute_decision_digest(previous).hex() if previous else document["network_id"]
        yield document["previous_digest"] == digest, f"round {number} does not extend round {number - 1}"


def check_downloads(record: Record) -> Assertions:
    """A checkpoint file hashes to the certified fragments, and a range has the bytes of the whole fragment."""
    for event in record.list_replies("model", "checkpoint"):
        if record.has_model(number := event["round"]):
            yield event.get("etag", event["body"].get("model_hash")) == record.documents[number]["model_hash"], event
            if event["kind"] == "checkpoint":
                record.tallies["hashed checkpoints"] += 1
                yield event["body"]["computed_hashes"] == record.get_fragment_hashes(number), event
    prefixes = {event["weights_sha256"]: bytes.fromhex(event["prefix"]) for event in record.by_kind["weights"]}
    weights = {fragment_hash: prefixes[digest] for fragment_hash, digest, _ in record.list_served_fragments()}
    for event in record.by_kind["fragment"]:
        if event["code"] == 206 and (hashes := record.get_fragment_hashes(event["round"])):
            (first, last), size = event["range"], int(event["content_range"].split("/")[1])
            content, last = bytes.fromhex(event["body"]["content"]), min(last, size - 1)
            yield event["content_range"] == f"bytes {first}-{last}/{size}" and len(content) == last + 1 - first, event
            yield event["etag"] == hashes[event["fragment"]], event
            offset = first - (size - 4 * record.genesis["parameter_count"])
            if offset >= 0 and event["etag"] in weights:
                record.tallies["compared ranges"] += 1
                yield content.startswith(weights[event["etag"]][offset : offset + len(content)]), event


def check_durability(record: Record) -> Assertions:
    """A node keeps reporting what it has reported, also after a crash."""
    model_reports: dict[int, Timeline] = defaultdict(Timeline)
    for event in record.events:
        if not event.get("code") or record.is_restoring(node := event["node"], event["end"]):
            continue
        kind, body, start, is_ok = event["kind"], event["body"], event["start"], event["code"] in (200, 206)
        finalized_round = record.finalized[node].get_round_before(start)
        if kind == "status" and is_ok:
            yield body["decided_round"] >= record.decided[node].get_round_before(start), event
            yield body["finalized_round"] >= finalized_round or not body["current"], event
        elif kind in ("round", "origin") and event["round"] <= record.decided[node].get_round_before(start):
            participant = int(event["path"].split("/")[-1]) if kind == "origin" else 0
            is_member = record.get_verdict(participant, event["round"]) or event["round"] not in record.documents
            yield (
                (is_ok if is_member else event["code"] == 404) or record.is_stopping(event),
                event,
            )
            if kind == "round" and is_ok and body["model_hash"]:
                model_reports[node].add_report(event["round"], event["end"])
            elif kind == "round" and is_ok:
                yield event["round"] > model_reports[node].get_round_before(start), event
        elif (
            kind in ("model", "fragment", "checkpoint", "contributions")
            and event["round"] <= finalized_round
            and is_retained(record, event)
        ):
            is_pruned_aggregate = kind == "contributions" and event["code"] == 410
            yield is_ok or is_pruned_aggregate or record.is_stopping(event) or is_repairing(record, event), event


def is_repairing(record: Record, request: Event) -> bool:
    """Return whether damaged model files excuse the answer: until the node is current, or has had time to fetch them."""
    node, number = request["node"], request["round"]
    damages = [e for e in record.by_kind["model_damage"] if e["node"] == node and e["end"] < request["end"]]
    if request["code"] == 404 and damages:
        # A running node may not read a damaged file, so a later start can be the first to find it.
        statuses = [e for e in record.statuses[node] if damages[-1]["end"] < e["start"] and e["end"] < request["start"]]
        was_current = any(e["body"]["current"] for e in statuses if e["start_count"] == request["start_count"])
        names = " ".join(name for damage in damages for name in damage["files"])
        newest_round = max(map(int, re.findall(r"-(\d+)", names)), default=-math.inf)
        is_affected = newest_round > number - CHECKPOINT_CYCLE_COUNT * record.fragment_count
        return is_affected and not request["is_current"] and not was_current
    times = [damage["end"] for damage in damages if f"aggregate-{number}" in damage["files"]]
    if not times or (request["kind"], request["code"]) != ("contributions", 503):
        return False
    # The first request finds the damage of an aggregate, and does not wait for the repair.
    earlier = [e for e in record.by_kind["contributions"] if (e["node"], e["round"]) == (node, number) and e["code"]]
    first_time = next((event["start"] for event in earlier if event["start"] > times[-1]), request["start"])
    return request["start"] < first_time + REPAIR_SECONDS or not record.is_connected(node, first_time, request["start"])


def is_retained(record: Record, request: Event) -> bool:
    node, number = request["node"], request["round"]
    pins = [pin for pin in record.by_kind["pin"] if (pin["node"], pin["round"], pin["code"]) == (node, number, 200)]
    if request["kind"] != "contributions" and pins and pins[0]["end"] < request["start"]:
        return True
    # A node that has passed the round through a checkpoint needs a peer for its model.
    has_passed = record.finalized[node].get_time(number) > record.finalized[None].get_time(number + 1)
    last_round = record.finalized[None].get_round_before(request["end"] + 0.5)
    is_recent = number > last_round - RETAINED_CYCLE_COUNT * record.fragment_count + 1
    return is_recent and (not has_passed or record.get_request_states(request) == {"connected"})


def check_publish_answers(record: Record) -> Assertions:
    """The answers to one lab's requests for one round agree with each other and with the table."""
    for (node, number), attempts in record.attempts.items():
        first, verdict = record.queued.get((node, number)), record.get_verdict(node, number)
        for event in attempts:
            body, error = event["body"], event["body"].get("code")
            others = [other for other in attempts if other["name"] != event["name"]]
            yield event["code"] in (0, 202, 409, 503), event
            if event["code"] and "paused" not in record.get_request_states(event):
                record.record_maximum("seconds to answer an update", event["end"] - event["start"], f"t={event['end']}")
                yield event["end"] - event["start"] < 15, event
            if first and event["code"] == 202:
                is_same = (body["payload_hash"], event["name"]) == (first["body"]["payload_hash"], first["name"])
                yield is_same and body["round"] == number, event
                final_state = {"accept": "accepted", "missing": None}.get(verdict or "", "excluded")
                is_decided = event["start"] > record.decided[node].get_time(number)
                yield not verdict or body["state"] in (final_state, final_state if is_decided else "queued"), event
            if first and first["end"] < event["start"] and event["code"] in (202, 409):
                if event["name"] != first["name"]:
                    yield error in ("already_published", "late"), event
                elif verdict:
                    # Only an accept names the payload, so without its disk a node cannot recognize any other update.
                    has_forgotten = any(first["end"] < time < event["end"] for time, _ in record.list_disk_losses(node))
                    may_be_late = verdict == "missing" or (has_forgotten and verdict == "rejected")
                    yield event["code"] == 202 or (error == "late" and may_be_late), event
            if error == "already_published":
                yield any(other["start"] < event["end"] for other in others), event
            if error == "late" and verdict == "accept":
                yield any(other["code"] in (0, 202, 503) for other in others), event
    for event in record.list_replies("status"):
        status = event["body"]
        first = record.queued.get((event["node"], status["round"]))
        if first and first["end"] < event["start"] and status["current"] and status["phase"] in ("open", "deciding"):
            yield status["published"] or record.is_restoring(event["node"], event["end"]), event


def check_accepted_updates(record: Record) -> Assertions:
    """An accepted update is the one that its trainer sent, before the deadline, and is no replay."""
    for number, document in record.documents.items():
        deadlines = [record.deadlines[number].get(node, 0) for node in record.full]
        start, end = min(deadlines) - record.get_period(number), record.decided[None].get_time(number)
        has_restart = any("down" in record.get_states(node, start, end) for node in record.full)
        for node in record.list_accepted(number):
            attempts = [event for event in record.attempts.get((node, number), []) if event["code"] in (0, 202, 503)]
            yield bool(attempts), f"round {number} accepts an update that node {node} has not taken"
            if first := record.queued.get((node, number)):
                yield document["decisions"][node]["payload_hash"] == first["body"]["payload_hash"], first
                if (
                    first["style"] == "replay"
                    and record.get_verdict(node, (number - 1) % record.fragment_count + 1) == "accept"
                ):
                    yield document["decisions"][node].get("repeat", False), first
            if attempts and all(deadlines) and not has_restart:
                yield attempts[0]["start"] < max(deadlines) + 0.25, attempts[0]


def check_minority(record: Record) -> Assertions:
    """No round is decided without a quorum, and no node learns of a decision while it is cut off."""
    blocked_links = [(event["end"], set(map(tuple, event["blocked"]))) for event in record.by_kind["topology"]]
    one_way_times = [time for time, links in blocked_links if any((b, a) not in links for a, b in links)]
    end = min([*one_way_times, *(event["end"] for event in record.by_kind["drop"]), record.end])
    decided = record.decided[None]
    for number in decided.list_rounds():
        start = max(decided.get_time(number - 1) - 1, 0)
        states = set().union(*(record.get_states(node, start, decided.get_time(number)) for node in record.full))
        yield bool(states & {"connected", "partial", "stopping"}), f"round {number} was decided without a quorum"
        for node in record.nodes:
            if (time := record.decided[node].get_time(number)) <= end:
                yield record.get_states(node, start, time) != {"cut"}, f"cut-off node {node} reported round {number}"


def check_honest_labs(record: Record) -> Assertions:
    """No honest lab is punished or abstains, and no node exits unasked, fails to stop or answers 500."""
    for number, document in record.documents.items():
        for decision in document["decisions"]:
            yield get_verdict(decision) not in ("equivocation", "banned"), f"round {number}: {decision}"
    for event in record.list_replies("evidence"):
        yield event["body"] == [], event
    for event in record.list_replies("status"):
        node, status = event["node"], event["body"]
        yield "conflict" not in status, event
        if "abstaining" in status.get("not_signing_reason", ""):
            yield record.is_restoring(node, event["end"]) or record.may_abstain(node, status["round"]), event
    for event in record.by_kind["exit"]:
        yield event["state"] == "stopping" and event["exit_code"] in (0, -15), event
    for event in record.by_kind["stop"]:
        record.record_maximum("seconds to stop", event["end"] - event["start"], f"t={event['end']}")
        yield event["has_exited"], event
    for event in record.events:
        if event.get("code", 0) >= 500:
            yield event["code"] == 503, event


def check_reports(record: Record) -> Assertions:
    """The contributions, the progress and the status repeat the certified documents."""
    for event in record.list_replies("contributions", "progress"):
        if not record.has_model(number := event["round"]):
            continue
        if event["kind"] == "progress":
            yield event["body"]["step_count"] == len(record.list_steps(number)), event
            continue
        weights, accepted = record.get_weights(number), record.list_accepted(number) * record.takes_step(number)
        expected = [(node, weights[node], record.get_standing(node, number)[0]) for node in accepted]
        labs = event["body"]["labs"]
        actual = [(lab["participant"], lab["weight"], round(FULL_REPUTATION * lab["reputation"])) for lab in labs]
        yield actual == expected, event
    for event in record.list_replies("status"):
        for entry in event["body"]["recent_rounds"]:
            if record.has_model(number := entry["number"]):
                is_pending = number > event["body"]["finalized_round"] and "unmoved_reason" not in entry
                yield get_verdict(entry) == record.get_verdict(event["node"], number), event
                yield entry["model_moved"] in (record.takes_step(number), False if is_pending else None), event


def check_ledger(record: Record) -> Assertions:
    """Credit follows the tables and the standings, and a round is undone exactly by a rollback."""
    for event in record.list_replies("ledger"):
        for entry in event["body"]["entries"]:
            if record.has_model(number := entry["round"]):
                decision = record.documents[number]["decisions"][node := entry["participant"]]
                reputation, harm = record.get_standing(node, number)
                is_paid = decision["outcome"] == "accept" and "repeat" not in decision and harm <= MAX_PAID_HARM
                has_credit = entry["credit"] == record.get_weights(number)[node] * is_paid
                has_reputation = round(FULL_REPUTATION * entry["reputation"]) == reputation
                yield decision.items() <= entry.items() and has_credit and has_reputation, event
        first_round = record.finalized[event["node"]].get_round_before(event["start"])
        last_round = record.decided[None].get_round_before(event["end"] + 1)
        if not record.has_model(last_round) or record.is_restoring(event["node"], event["start"]):
            continue
        lineages = [record.list_steps(number) for number in range(first_round, last_round + 1)]
        for entry in event["body"].get("rounds", []):
            if record.has_model(number := entry["round"]):
                yield entry["model_moved"] == record.takes_step(number) and not entry["paused"], event
                if record.takes_step(number):
                    yield any(entry["undone"] != (number in steps) for steps in lineages), event


def check_standings(record: Record) -> Assertions:
    """Only the lab with harmful scores loses reputation or credit. It recovers slowly, and only in steps."""
    harmful_labs = [event["node"] for event in record.by_kind["harmful_lab"]]
    recovery = math.ceil(REPUTATION_RECOVERY / record.fragment_count)
    for number in filter(record.has_model, record.documents):
        for node in record.nodes:
            before, after = record.get_standing(node, number - 1), record.get_standing(node, number)
            record.tallies["lowered standings"] += after != (FULL_REPUTATION, 0)
            holds = after[0] <= before[0] + recovery if record.takes_step(number) else after == before
            holds &= node in harmful_labs or (after[0] == FULL_REPUTATION and after[1] <= MAX_FREE_HARM)
            yield holds, f"round {number} changes the standing of node {node} from {before} to {after}"


def check_period(record: Record) -> Assertions:
    """No fault of a run limits the links, so the period stays. The status reports it."""
    for number in record.documents:
        state = record.get_period_state(number + 1)
        yield state == (0, 0), f"the period state after round {number} is {state}, expected (0, 0)"
    for event in record.list_replies("status"):
        if (status := event["body"])["phase"] == "open" and status["round"] in record.documents:
            period = record.get_period(status["round"])
            yield status["round_period_seconds"] == period and status["seconds_to_deadline"] <= period, event


def check_activity(record: Record) -> Assertions:
    """A lab is inactive only after 30 consecutive `missing` entries or its departure notice, and until its next accept."""
    for number in sorted(record.documents):
        if number > 1 and number - 1 not in record.documents:
            continue
        for node, weight in enumerate(record.get_weights(number)):
            before, after = record.get_activity(node, number - 1), record.get_activity(node, number)
            verdict, count = record.get_verdict(node, number), before.get("missing_rounds", 0)
            is_inactive = bool(before.get("inactive")) or count == 30
            if not weight:
                expected = False, 0
            elif record.get_setting(number, "state", "running") != "running":
                expected = is_inactive, count % 30
            else:
                is_inactive &= verdict != "accept"
                expected = is_inactive, count + 1 if verdict == "missing" and not is_inactive else 0
            actual = after.get("inactive", False), after.get("missing_rounds", 0)
            if has_sent_departure(record, node, number) and not is_inactive:
                record.tallies["departures counted" if actual == (False, 30) else "departures not counted"] += 1
                expected = actual if actual == (False, 30) else expected
            yield actual == expected, f"round {number} gives node {node} the activity {after}, expected {expected}"


def has_sent_departure(record: Record, node: int, number: int) -> bool:
    """A request without the answer 200 can have sent the notice of any round that was open meanwhile."""
    start, end = record.decided[None].get_time(number - 1) - 1, record.decided[None].get_time(number)
    return any(
        event["body"]["round"] == number if event["code"] == 200 else event["start"] < end and event["end"] > start
        for event in record.by_kind["departure"]
        if event["node"] == node
    )


def check_amendments(record: Record) -> Assertions:
    """An amendment takes effect once, and only after a quorum's approvals. A rollback gives its target's model."""
    texts = [record.documents[number]["amendment"] for number in record.amendments]
    for number, text in zip(record.amendments, texts, strict=True):
        record.tallies["amendments"] += 1
        approvals = [event for event in record.by_kind["approval"] if event["code"] in (0, 200, 503)]
        time = record.decided[None].get_time(number)
        voters = {event["node"] for event in approvals if event["text"] == text and event["start"] < time}
        yield len(voters) >= record.quorum and texts.count(text) == 1, f"round {number} has the approvals of {voters}"
    for number in filter(record.has_model, record.documents):
        target = number - 1 if record.is_skipped(number) else record.get_rollback_target(number)
        if target:
            record.tallies["skips" if record.is_skipped(number) else "rollbacks"] += 1
            is_equal = record.documents[number]["model_hash"] == record.documents[target]["model_hash"]
            yield is_equal, f"round {number} does not have the model of round {target}"
        if record.is_skipped(number):
            voters = {event["node"] for event in record.by_kind["skip"] if event["round"] == number}
            yield len(voters) >= record.quorum, f"round {number} was skipped at the request of {voters}"


def check_recipes(record: Record) -> Assertions:
    """The status names the recipe that the votes give its round, and a node serves that of every finalized round."""
    initial_hash = record.list_replies("status")[0]["body"].get("recipe_hash")
    for event in record.list_replies("status"):
        if (status := event["body"])["finalized_round"] in record.documents:
            text = record.get_voted_recipe(status["round"])
            expected = hashlib.sha256(text.encode()).hexdigest() if text else initial_hash
            yield status.get("recipe_hash") == expected, event
    for event in record.by_kind["recipe"]:
        node, text = event["node"], record.get_voted_recipe(event["round"])
        if event["code"] and event["round"] <= record.finalized[node].get_round_before(event["start"]):
            record.tallies["compared recipes"] += text is not None
            is_excused = record.is_restoring(node, event["end"]) or record.is_stopping(event)
            yield event["body"].get("text") == text or (event["code"] != 200 and is_excused), event


def compute_dot_product(left: Sequence[float], right: Sequence[float]) -> float:
    return float(sum(map(operator.mul, left, right)))


def check_model_inputs(record: Record) -> Assertions:
    """A round changes only its fragment. Its step, as recovered from the served weights, is the mean of the accepted
    updates by weight and reputation, with that fragment's momentum."""
    count = min(record.genesis["parameter_count"], WEIGHT_PREFIX_COUNT)
    prefixes = {
        e["weights_sha256"]: struct.unpack(f"<{count}f", bytes.fromhex(e["prefix"])) for e in record.by_kind["weights"]
    }
    weights = {fragment_hash: prefixes[digest] for fragment_hash, digest, _ in record.list_served_fragments()}
    rate, decay = record.settings["outer_rate"], record.settings["outer_momentum"]
    momenta = {fragment_hash: [0.0] * count for fragment_hash in record.get_fragment_hashes(0)}
    for number in sorted(filter(record.has_model, record.documents)):
        source, index = record.get_rollback_target(number) or number - 1, number % record.fragment_count
        expected, actual = record.get_fragment_hashes(source), record.get_fragment_hashes(number)
        if expected and record.takes_step(number):
            before, after = expected.pop(index), actual.pop(index)
            if before in momenta and before in weights and after in weights:
                steps = [(a - b) / rate for a, b in zip(weights[before], weights[after], strict=True)]
                mean = [
                    (step - decay * decay * v) / (1 + decay) for step, v in zip(steps, momenta[before], strict=True)
                ]
                momenta[after] = [decay * v + value for v, value in zip(momenta[before], mean, strict=True)]
                record.tallies["recomputed steps"] += 1
                yield from compare_mean(record, number, mean)
        yield not expected or actual == expected, f"round {number} changes fragments of round {source} without a step"


def compare_mean(record: Record, number: int, mean: list[float]) -> Assertions:
    weights, updates, expected = record.get_weights(number), {}, [0.0] * len(mean)
    for node in record.nodes:
        if weights[node] and (attempts := record.attempts.get((node, number))):
            name = record.queued.get((node, number), attempts[0])["name"]
            values = decode_values(name, record.genesis["parameter_count"], len(mean))
            updates[node] = quantize_values(values, record.settings["update_bits"])
    accepted = record.list_accepted(number)
    shares = {node: weights[node] * record.get_standing(node, number)[0] / FULL_REPUTATION for node in accepted}
    total = sum(shares.values())
    for node in shares.keys() & updates.keys():
        expected = [e + shares[node] / total * value for e, value in zip(expected, updates[node], strict=True)]
    residual = list(map(operator.sub, mean, quantize_values(expected, record.settings.get("result_bits", 4))))
    for node, update in updates.items():
        error = compute_dot_product(residual, update) / compute_dot_product(update, update) * total / weights[node]
        yield abs(error) < 0.35, f"round {number}: the share of node {node} is off by {error:+.2f} of its weight"
