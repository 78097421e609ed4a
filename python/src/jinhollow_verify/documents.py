"""The checks of the protocol's "Documents" section."""

import json
import struct
import sys
from typing import Any

from jinhollow_verify.config import Config
from jinhollow_verify.encoding import (
    InvalidDocumentError,
    check_keys,
    check_list,
    compute_hash,
    decode_hex,
    encode_integer,
    encode_prefix,
    require,
)
from jinhollow_verify.merkle import compute_root, compute_root_from_proof

_VERSION_1_HASHES = ("previous_digest", "table_root", "bans_digest", "config_digest", "next_config_digest")
_VERSION_2_HASHES = (*_VERSION_1_HASHES, "next_seed")
_STATEMENT_HASHES = {1: _VERSION_1_HASHES, 2: _VERSION_2_HASHES, 3: (*_VERSION_2_HASHES, "sessions_digest")}
_STATEMENT_DOMAINS = {1: "decision", 2: "decision-v2", 3: "decision-v3"}
_PERIOD_LIMITS = {"exponent": 3, "cooldown": 64}
_ACTIVITY_BITS = {"inactive": 32, "joining": 64, "provisional": 128}
_INACTIVITY_ROUNDS = 30
_MODEL_KEYS = ("model_hash", "aggregate_root", "model_certificate")
_STANDING_FIELD_SIZES = {"participant": 2, "reputation": 1, "harm": 1}
_ACCEPT_KIND = 2
_REPEAT_KIND = 5
_REPORT_KEYS = ("tokens", "training_loss")
_REPORT_FLAG = 0x80
_MAX_TOKEN_COUNT = 1 << 40
_EXCLUDE_KINDS = {"missing": 0, "rejected": 1, "equivocation": 3, "banned": 4}


def build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    require(len(dict(pairs)) == len(pairs), "an object has a repeated key")
    return dict(pairs)


def parse_documents(encoded: bytes) -> list[Any]:
    """Decode one JSON document or a non-empty list of them."""
    try:
        value = json.loads(encoded, object_pairs_hook=build_object)
    except (ValueError, RecursionError) as error:
        raise InvalidDocumentError(f"malformed JSON: {error}") from error
    require(value != [], "the list has no documents")
    return value if isinstance(value, list) else [value]


def verify_document(genesis: Config, document: Any) -> str:
    """Check every field of a round, origin or evidence document, and return a summary of what it proves.

    Raises InvalidDocumentError with the cause.
    """
    require(isinstance(document, dict), "the document is not an object")
    body = dict(document)
    format_version = encode_integer(body.pop("format_version", None), "format_version", 1)[0]
    config, expected_version = genesis, 1
    for transition in check_list(body.pop("transitions", []), "transitions"):
        expected_version = config.format_version
        config = verify_transition(config, transition)
    if "decisions" in body or "proof" in body:
        expected_version = config.format_version
    require(format_version == expected_version, f"format_version is {format_version}, expected {expected_version}")
    if "decisions" in body:
        return _check_round(config, body)
    if "proof" in body:
        return _check_origin(config, body)
    return _check_evidence(config, body)


def verify_transition(config: Config, transition: Any) -> Config:
    """Check a transition under `config`, and return the config that follows it."""
    check_keys(transition, "a transition", ["statement", "certificate"], ["amendment"])
    statement = transition["statement"]
    check_keys(statement, "a transition's statement", _list_statement_keys(config, statement))
    _check_statement(config, statement, transition["certificate"])
    next_digest = bytes.fromhex(statement["next_config_digest"])
    return config.apply_amendment(transition.get("amendment", ""), statement["round"], next_digest)


def _list_statement_keys(config: Config, statement: Any) -> tuple[str, ...]:
    period_keys = ["next_period_state"] if config.format_version >= 3 else []
    if config.format_version >= 3 and isinstance(statement, dict) and "activity" in statement:
        period_keys.append("activity")
    return ("network_id", "round", *_STATEMENT_HASHES[config.format_version], *period_keys)


def _encode_period(period: Any) -> bytes:
    check_keys(period, "next_period_state", _PERIOD_LIMITS)
    encoded = b"".join(encode_integer(period[key], f"next_period_state.{key}", 1) for key in _PERIOD_LIMITS)
    for key, limit in _PERIOD_LIMITS.items():
        require(period[key] <= limit, f"next_period_state.{key} is {period[key]}, expected 0 to {limit}")
    return encoded


def encode_activity(statement: Any, member_count: int) -> bytes:
    """Return the signed bytes of the statement's `activity`."""
    codes = bytearray()
    require(statement.get("activity") != [], "activity is empty")
    for lab in check_list(statement.get("activity", []), "activity"):
        check_keys(lab, "an element of activity", ["participant"], [*_ACTIVITY_BITS, "missing_rounds"])
        participant = int.from_bytes(encode_integer(lab["participant"], "participant", 4), "big")
        require(len(codes) <= participant < member_count, "activity does not list members in ascending order")
        require(all(lab.get(key, True) is True for key in _ACTIVITY_BITS), "a flag of activity is not true")
        code = encode_integer(lab.get("missing_rounds", 0), "missing_rounds", 1)[0]
        is_valid_count = 0 < code <= _INACTIVITY_ROUNDS and "inactive" not in lab
        require(is_valid_count or "missing_rounds" not in lab, f"missing_rounds of participant {participant} is {code}")
        code += sum(bit for key, bit in _ACTIVITY_BITS.items() if key in lab)
        require(code > 0, f"activity lists the initial state of participant {participant}")
        codes += bytes(participant - len(codes)) + bytes([code])
    return encode_integer(len(codes), "activity", 4) + codes


def _check_statement(config: Config, statement: Any, certificate: Any) -> bytes:
    """Return the decision digest."""
    message = encode_prefix(_STATEMENT_DOMAINS[config.format_version], config.network_id)
    message += encode_integer(statement["round"], "round", 8)
    message += b"".join(decode_hex(statement[key], key) for key in _STATEMENT_HASHES[config.format_version])
    if config.format_version >= 3:
        message += _encode_period(statement["next_period_state"]) + encode_activity(statement, len(config.members))
    require(statement["network_id"] == config.network_id.hex(), "network_id is not the genesis file's")
    require(statement["config_digest"] == config.digest.hex(), "config_digest is not the digest of the config")
    require(statement["round"] >= config.first_round, f"round is before the config's first round {config.first_round}")
    config.check_certificate(certificate, "certificate", message)
    return compute_hash(message)


def _encode_code_and_report(code: int, value: Any) -> bytes:
    """Return the byte `code`, followed by the report of a decision or a header if that has one."""
    token_count, loss = (value.get(key, 0) for key in _REPORT_KEYS)
    require(all(value.get(key) != 0 for key in _REPORT_KEYS), "tokens or training_loss is 0, expected an absent key")
    require(type(token_count) is int and 0 <= token_count <= _MAX_TOKEN_COUNT, "tokens is not an integer up to 2^40")
    require(type(loss) in (int, float) and abs(loss) <= sys.float_info.max, "training_loss is not a finite number")
    return struct.pack(">BQd", code | _REPORT_FLAG, token_count, loss) if token_count or loss else bytes([code])


def _encode_leaf(decision: Any, other_keys: tuple[str, ...] = ()) -> bytes:
    is_accept = isinstance(decision, dict) and decision.get("outcome") == "accept"
    value_key = "payload_hash" if is_accept else "reason"
    optional_keys = ["repeat", *_REPORT_KEYS] if is_accept else []
    check_keys(decision, "a decision", ["participant", "outcome", value_key, *other_keys], optional_keys)
    participant = encode_integer(decision["participant"], "participant", 4)
    if is_accept:
        require(decision.get("repeat", True) is True, "repeat is neither absent nor true")
        kind = _REPEAT_KIND if "repeat" in decision else _ACCEPT_KIND
        payload_hash = decode_hex(decision["payload_hash"], "payload_hash")
        return participant + _encode_code_and_report(kind, decision) + payload_hash
    require(decision["outcome"] == "exclude", "outcome is neither accept nor exclude")
    require(decision["reason"] in list(_EXCLUDE_KINDS), f"reason is not one of {list(_EXCLUDE_KINDS)}")
    return participant + bytes([_EXCLUDE_KINDS[decision["reason"]]])


def _encode_standings(config: Config, standings: Any) -> bytes:
    records = []
    for standing in check_list(standings, "standings"):
        check_keys(standing, "a standing", _STANDING_FIELD_SIZES)
        records.append(
            b"".join(encode_integer(standing[key], key, size) for key, size in _STANDING_FIELD_SIZES.items())
        )
        require(standing["participant"] < len(config.members), f"participant {standing['participant']} is not a member")
        require((standing["reputation"], standing["harm"]) != (255, 0), "standings lists an initial standing")
    participants = [standing["participant"] for standing in standings]
    require(bool(records) and participants == sorted(set(participants)), "standings is empty or not in ascending order")
    return encode_integer(4 * len(records), "standings", 4) + b"".join(records)


def _check_fragment_hashes(config: Config, document: Any) -> None:
    if config.fragment_count == 1:
        require("fragment_hashes" not in document, "fragment_hashes needs a fragment_count above 1")
        return
    listed = check_list(document.get("fragment_hashes"), "fragment_hashes")
    require(len(listed) == config.fragment_count, f"fragment_hashes does not have {config.fragment_count} elements")
    hashes = b"".join(decode_hex(text, "an element of fragment_hashes") for text in listed)
    model_hash = compute_hash(b"jinhollow/fragments/v1" + hashes)
    require(model_hash.hex() == document["model_hash"], "fragment_hashes does not hash to model_hash")


def _check_round(config: Config, document: Any) -> str:
    required_keys = [*_list_statement_keys(config, document), "decisions", "certificate", *_MODEL_KEYS]
    check_keys(document, "the round document", required_keys, ["amendment", "fragment_hashes", "standings"])
    decisions = check_list(document["decisions"], "decisions")
    listed_leaves = [_encode_leaf(decision) for decision in decisions]
    participants = [participant for participant, member in enumerate(config.members) if not member.is_removed]
    require([decision["participant"] for decision in decisions] == participants, "decisions does not list the members")
    leaves = dict(zip(participants, listed_leaves, strict=True))
    table = [
        leaves.get(participant) or _encode_leaf({"participant": participant, "outcome": "exclude", "reason": "missing"})
        for participant in range(len(config.members))
    ]
    require(compute_root(table).hex() == document["table_root"], "decisions does not hash to table_root")
    decision_digest = _check_statement(config, document, document["certificate"])
    next_digest = bytes.fromhex(document["next_config_digest"])
    config.apply_amendment(document.get("amendment", ""), document["round"], next_digest)

    accepted_count = sum(decision["outcome"] == "accept" for decision in decisions)
    summary = f"round {document['round']}, {accepted_count} of {len(decisions)} updates accepted"
    if all(document[key] is None for key in _MODEL_KEYS) and document.keys().isdisjoint(
        ["fragment_hashes", "standings"]
    ):
        return f"{summary}, no model yet"
    _check_fragment_hashes(config, document)
    message = encode_prefix("model", config.network_id) + encode_integer(document["round"], "round", 8)
    message += decision_digest + b"".join(decode_hex(document[key], key) for key in ("model_hash", "aggregate_root"))
    if "standings" in document:
        message += _encode_standings(config, document["standings"])
    config.check_certificate(document["model_certificate"], "model_certificate", message)
    return f"{summary}, model {document['model_hash']}"


def _check_origin(config: Config, document: Any) -> str:
    leaf = _encode_leaf(document, other_keys=(*_list_statement_keys(config, document), "proof", "certificate"))
    participant = document["participant"]
    require(participant < len(config.members), f"participant {participant} is not a member")
    proof = [decode_hex(node, "an element of proof") for node in check_list(document["proof"], "proof")]
    root = compute_root_from_proof(leaf, participant, len(config.members), proof)
    require(root.hex() == document["table_root"], "proof does not lead to table_root")
    _check_statement(config, document, document["certificate"])
    return f"round {document['round']}, participant {participant}: {document.get('reason', 'accept')}"


def _encode_header(header: Any) -> tuple[str, bytes]:
    """Return the signing domain, and the signed bytes after the round."""
    claim_keys = ["value_digest", "repeat"] if isinstance(header, dict) and "value_digest" in header else []
    required_keys = ["participant", "round", "base_model_hash", "payload_hash", *claim_keys, "signature"]
    check_keys(header, "a header", required_keys, _REPORT_KEYS if claim_keys else ())
    content = b"".join(decode_hex(header[key], key) for key in ("base_model_hash", "payload_hash"))
    if not claim_keys:
        return "header", content
    require(isinstance(header["repeat"], bool), "repeat is neither true nor false")
    value_digest = decode_hex(header["value_digest"], "value_digest", 16)
    return "header-v2", content + value_digest + _encode_code_and_report(header["repeat"], header)


def _check_evidence(config: Config, document: Any) -> str:
    kind = "headers" if "headers" in document else "events"
    check_keys(document, "the evidence document", ["participant", "round", kind])
    origin = encode_integer(document["participant"], "participant", 4) + encode_integer(document["round"], "round", 8)
    items = check_list(document[kind], kind)
    require(len(items) == 2, f"{kind} has {len(items)} elements, expected 2")
    messages = set()
    for item in items:
        if kind == "headers":
            domain, content = _encode_header(item)
            signer = item["participant"]
        else:
            check_keys(item, "an event", ["creator", "round", "sequence", "content_hash", "signature"])
            require(item["sequence"] == items[0]["sequence"], "the events have different sequences")
            domain, signer = "event", item["creator"]
            content = encode_integer(item["sequence"], "sequence", 4) + decode_hex(item["content_hash"], "content_hash")
        item_origin = encode_integer(signer, "the signer", 4) + encode_integer(item["round"], "round", 8)
        require(item_origin == origin, f"an element of {kind} is of another participant or round")
        message = encode_prefix(domain, config.network_id) + origin + content
        config.check_signature(signer, message, item["signature"])
        messages.add(message)
    require(len(messages) == 2, f"the two {kind} do not conflict")
    return f"participant {document['participant']} signed two conflicting {kind} in round {document['round']}"
