"""The excuses of python/promises end where the documented exceptions do. The records are constructed, so no node runs."""

import pytest
from promises.liveness import find_excuse
from promises.record import Event, Record
from promises.safety import is_repairing

FULL_COUNT, LAB, PERIOD, ROUND_COUNT = 4, 4, 20, 5
GENESIS = "[settings]\n[model]\ninitial_hash = '00'\n" + "[[member]]\nfull = true\n" * FULL_COUNT
GENESIS += "[[member]]\nfull = false\n"
AFTER_202, NOT_SIGNING = "outage after a timely 202", "not signing after a lost disk or without a quorum"


def build_request(kind: str, node: int, time: float, body: Event, **fields: object) -> Event:
    request = {"kind": kind, "node": node, "start": time, "end": time + 0.01, "start_count": 1, "code": 200}
    return request | {"body": body, **fields}


def build_status(node: int, time: float, **fields: object) -> Event:
    """Round r opens at 20 (r - 1), closes 19 s later, and has its decision and model at 20 r."""
    finalized_round, remaining = int(time // PERIOD), max(PERIOD - 1 - time % PERIOD, 0)
    body = {
        "round": finalized_round + 1,
        "decided_round": finalized_round,
        "finalized_round": finalized_round,
        "current": True,
        "phase": "open" if remaining else "deciding",
        "seconds_to_deadline": remaining,
        "seconds_to_publish": max(remaining - 2, 0),
    }
    return build_request("status", node, time, body | fields)


def build_topology(time: float, *down_nodes: int) -> Event:
    states = ["down" if node in down_nodes else "up" for node in range(FULL_COUNT + 1)]
    return {"kind": "topology", "end": time, "states": states, "blocked": []}


def build_publish(time: float) -> list[Event]:
    fields = {"code": 202, "round": int(time // PERIOD) + 1, "style": "advised"}
    return [build_status(LAB, time - 0.5), build_request("publish", LAB, time, {}, **fields)]


def build_crash(start: float, end: float) -> list[Event]:
    return [{"kind": "kill", "node": LAB, "end": start}, build_topology(start, LAB), build_topology(end)]


def build_record(*events: Event) -> Record:
    """Every round excludes `LAB` as missing."""
    decisions = [{}] * FULL_COUNT + [{"reason": "missing"}]
    documents = [
        {
            "round": number,
            "model_hash": "00",
            "decisions": decisions,
            "next_period_state": {"exponent": 0, "cooldown": 0},
        }
        for number in range(1, ROUND_COUNT + 1)
    ]
    return Record(
        [
            *({"kind": "genesis", "end": 0, "text": GENESIS, "period": PERIOD}, build_topology(0)),
            *(build_status(0, time) for time in range(1, PERIOD * ROUND_COUNT + 1)),
            *(build_request("round", 0, PERIOD * index + PERIOD, body) for index, body in enumerate(documents)),
            *events,
        ]
    )


@pytest.mark.parametrize(
    ("events", "expected"),
    [
        pytest.param([], None, id="no fault"),
        pytest.param(build_crash(26, 30), None, id="back long before the closing"),
        pytest.param(build_crash(26, 38), AFTER_202, id="back just before the closing"),
        pytest.param([build_topology(26, 1)], None, id="another node is down"),
    ],
)
def test_only_an_own_outage_at_the_closing_excuses_a_queued_update(events: list[Event], expected: str | None) -> None:
    assert find_excuse(build_record(*build_publish(25), *events), LAB, 2) == expected


@pytest.mark.parametrize(
    ("exit_code", "down_nodes", "expected"),
    [(0, (), None), (0, (1,), None), (0, (1, 2), None), (1, (), AFTER_202)],
)
def test_clean_stop_is_no_excuse(exit_code: int, down_nodes: tuple[int, ...], expected: str | None) -> None:
    record = build_record(
        *build_publish(25),
        {"kind": "exit", "end": 27, "node": LAB, "exit_code": exit_code},
        build_topology(27, LAB),
        build_topology(30, LAB, *down_nodes),
    )
    assert find_excuse(record, LAB, 2) == expected


@pytest.mark.parametrize(("loss_time", "last_excused_round"), [(22, 2), (39.5, 3)])
def test_lost_disk_excuses_no_round_after_the_registration(loss_time: float, last_excused_round: int) -> None:
    record = build_record(
        *build_crash(loss_time, loss_time + 0.1),
        {"kind": "disk_loss", "end": loss_time, "node": LAB},
        build_status(LAB, loss_time + 1, not_signing_reason="abstaining through round 2"),
    )
    assert record.may_abstain(LAB, last_excused_round) and find_excuse(record, LAB, last_excused_round)
    assert not record.may_abstain(LAB, last_excused_round + 1)
    assert find_excuse(record, LAB, last_excused_round + 1) is None


def test_lost_disk_excuses_no_node_that_never_registers() -> None:
    record = build_record(*build_crash(22, 22.1), {"kind": "disk_loss", "end": 22, "node": LAB})
    assert [find_excuse(record, LAB, number) for number in (2, 3)] == [NOT_SIGNING, None]


@pytest.mark.parametrize(("is_current", "expected"), [(True, None), (False, "outage before the deadline")])
def test_only_the_advice_of_a_current_node_binds_it(is_current: bool, expected: str | None) -> None:
    status, publish = build_publish(33)
    status["body"]["current"] = is_current
    assert find_excuse(build_record(*build_crash(29, 30), status, publish), LAB, 2) == expected


@pytest.mark.parametrize(
    ("file_name", "was_current", "is_current", "expected"),
    [
        ("aggregate-4", False, False, True),
        ("aggregate-4", True, False, False),
        ("aggregate-4", False, True, False),
        ("aggregate-1", False, False, False),
    ],
)
def test_damage_excuses_a_404_only_of_its_rounds_and_until_the_node_is_current(
    file_name: str, was_current: bool, is_current: bool, expected: bool
) -> None:
    request = build_request("model", LAB, 99, {}, code=404, round=5, is_current=is_current)
    damage = {"kind": "model_damage", "end": 90, "node": LAB, "files": [file_name]}
    assert is_repairing(build_record(damage, build_status(LAB, 95, current=was_current), request), request) == expected


@pytest.mark.parametrize(
    ("node", "time", "expected"), [(LAB, 31, True), (LAB, 29, False), (LAB, 33, False), (0, 31, False)]
)
def test_stop_excuses_only_the_requests_to_its_node_meanwhile(node: int, time: float, expected: bool) -> None:
    record = build_record(build_topology(30, 1, 2), {"kind": "stop", "start": 30, "end": 32, "node": LAB})
    assert record.is_stopping(build_request("model", node, time, {}, code=503)) == expected
