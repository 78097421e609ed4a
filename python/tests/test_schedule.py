"""The schedule, its estimates and the weight state, against a scripted node and a simulated clock."""

import math
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from typing import Any

import pytest

from jinhollow.errors import LabRemovedError, RunEndedError
from jinhollow.estimates import StepEstimate, UploadEstimate
from jinhollow.messages import NodeView, Round, RoundResult, Upload, UploadState
from jinhollow.schedule import Action, Options, Schedule
from jinhollow.shard import Roster
from jinhollow.weightstate import Contents, Ending, Source, WeightState

pytestmark = pytest.mark.quick

PERIOD = 120


@dataclass
class Node:
    """Round r opens at (r - 1) * PERIOD + `sync_seconds`, except round 1. Its update is advised by r * PERIOD - `lead`."""

    lead: float = 10
    margin: float = 2
    sync_seconds: float = 5
    upload_seconds: float = 1
    moves: bool = True
    outcome: UploadState = UploadState.QUEUED
    """That of round 1's upload, if it is timely."""
    is_response_lost: bool = False
    """If so, round 1 has the update whatever its `outcome`."""
    last_round: float = math.inf
    was_published: bool = False
    down_time: float = math.inf
    fragment_count: int = 1
    rejected_rounds: Collection[int] = ()
    submissions: dict[int, tuple[float, int]] = field(default_factory=dict)
    """The time and the step count, by round."""

    def get_view(self, now: float) -> NodeView:
        now = min(now, self.down_time)
        number = int(min(max(now - self.sync_seconds, 0) // PERIOD + 1, self.last_round))
        was_published = self.was_published and number == 1
        open_round = Round(number, self._list_hashes(number), Roster((1,), 0), PERIOD, was_published=was_published)
        uploads = {key: self._get_upload(key, now) for key in self.submissions}
        queued = {key for key, upload in uploads.items() if upload.state == UploadState.QUEUED}
        queued |= {1} if self.is_response_lost else set()
        reasons = dict.fromkeys(queued) | dict.fromkeys(self.rejected_rounds, "rejected")
        results = tuple(
            RoundResult(key, not (reason := reasons.get(key, "missing")), reason) for key in range(1, number)
        )
        last_time, upload = number * PERIOD - self.lead, uploads[max(uploads)] if uploads else None
        return NodeView(open_round, last_time - self.margin, last_time, now, upload=upload, results=results)

    def _list_hashes(self, number: int) -> tuple[str, ...]:
        count = self.fragment_count
        return tuple(str(self.moves * len(range(index or count, number, count))) for index in range(count))

    def _get_upload(self, number: int, now: float) -> Upload:
        end_time = self.submissions[number][0] + self.upload_seconds
        if now < end_time:
            return Upload(number, UploadState.SENDING, now)
        state = self.outcome if number == 1 else UploadState.QUEUED
        return Upload(number, state if end_time <= number * PERIOD else UploadState.LATE, end_time)


class Loop:
    """Carries out the actions as Leader and Lab do."""

    def __init__(
        self,
        node: Node,
        start_time: float = 0,
        steps_per_round: int | None = None,
        overlap: bool = True,
        close_timeout: float | None = None,
    ) -> None:
        self.node, self.now, self.loads = node, start_time, []
        self.schedule = Schedule(Options(steps_per_round, overlap, close_timeout), node.fragment_count)
        self.termination_time, self.has_changed, self.load_seconds = math.inf, True, 0
        self.run_actions()

    @property
    def weights(self) -> WeightState:
        return self.schedule.weights

    def run_actions(self) -> None:
        for _ in range(100_000):
            if self.now >= self.termination_time:
                self.termination_time = math.inf
                self.schedule.begin_termination(self.now)
            action = self.schedule.choose_action(self.now, self.node.get_view(self.now))
            if action == Action.CONTINUE:
                return
            if action == Action.WAIT:
                self.now += 0.5
            elif action == Action.LOAD:
                self.loads += self.weights.pending_sources
                self.now += self.load_seconds * (not self.schedule.is_evaluation_slow)
                self.schedule.end_load(self.now)
            elif action == Action.BACK_UP:
                self.schedule.record_backup(is_saved=True)
            elif action == Action.PUBLISH and (
                sent := self.schedule.record_snapshot(self.now, {}, has_changed=self.has_changed)
            ):
                assert sent.round_number not in self.node.submissions
                self.node.submissions[sent.round_number] = self.now, sent.step_count
        raise AssertionError("the loop is blocked")

    def run_steps(self, step_count: int, seconds: float = 1) -> "Loop":
        for _ in range(step_count):
            self.now += seconds
            self.schedule.record_step(self.now, 1)
            self.run_actions()
        return self

    def run_rounds(self, last_round: int, seconds: float = 1) -> "Loop":
        while self.schedule.round.number <= last_round:
            self.run_steps(1, seconds)
        return self

    def close(self) -> None:
        self.schedule.begin_close(self.now)
        self.run_actions()


# Each case has the node, the arguments of Loop, the duration of a step, and Node.submissions after two rounds.
PUBLISH_CASES = {
    "overlap trains until the margin": ({}, {}, 1, {1: (107, 107), 2: (227, 120)}),
    "no overlap waits for the model": ({}, {"overlap": False}, 1, {1: (107, 107), 2: (227, 102)}),
    "steps_per_round ends the update": ({}, {"steps_per_round": 10, "overlap": False}, 1, {1: (10, 10), 2: (135, 10)}),
    "overlap is bounded by half of the steps": ({}, {"steps_per_round": 10}, 1, {1: (10, 10), 2: (130, 10)}),
    "the deadline precedes steps_per_round": ({}, {"steps_per_round": 500}, 1, {1: (107, 107), 2: (227, 120)}),
    "a third of a period suffices": ({}, {"start_time": 66}, 1, {1: (107, 41), 2: (227, 120)}),
    "a short first update is deferred": ({}, {"start_time": 70}, 1, {2: (227, 157)}),
    "without overlap it trains a third, and waits": ({}, {"start_time": 70, "overlap": False}, 1, {2: (227, 143)}),
    "a short update trains into the margin": (
        {"lead": 60, "margin": 60},
        {"overlap": False},
        1,
        {1: (41, 41), 2: (165, 40)},
    ),
    "a later short update is deferred too": ({"lead": 50, "sync_seconds": 40}, {"overlap": False}, 1, {1: (67, 67)}),
    "all steps fit into the margin": (
        {"margin": 200},
        {"steps_per_round": 10, "overlap": False},
        1,
        {1: (10, 10), 2: (135, 10)},
    ),
    "a single step is complete if it is all": (
        {"lead": 120},
        {"steps_per_round": 1, "overlap": False},
        1,
        {1: (1, 1), 2: (126, 1)},
    ),
    "advice that is always expired": ({"lead": 120}, {"overlap": False}, 1, {2: (125, 41)}),
    "long steps and expired advice": ({"lead": 120}, {"overlap": False}, 80, {2: (160, 2)}),
    "a late deferred update keeps its steps": (
        {"margin": 100, "outcome": UploadState.LATE},
        {"overlap": False},
        1,
        {1: (41, 41), 2: (129, 45)},
    ),
    "an accepted deferred update is not repeated": (
        {"margin": 100},
        {"overlap": False},
        1,
        {1: (41, 41), 2: (165, 40)},
    ),
    "nor is one whose response was lost": (
        {"margin": 100, "outcome": UploadState.LATE, "is_response_lost": True},
        {"overlap": False},
        1,
        {1: (41, 41), 2: (165, 40)},
    ),
    "carried work is not short": (
        {"lead": 50, "sync_seconds": 40, "moves": False},
        {"overlap": False},
        1,
        {1: (67, 67), 2: (187, 27)},
    ),
    "an update spans a cycle of fragments": ({"fragment_count": 4}, {}, 1, {1: (107, 107), 2: (227, 227)}),
    "steps_per_round counts from any fragment's update": (
        {"fragment_count": 4},
        {"steps_per_round": 10, "overlap": False},
        1,
        {1: (10, 10), 2: (135, 20)},
    ),
    "a restart after the update": ({"was_published": True}, {"start_time": 100}, 1, {2: (227, 127)}),
}


@pytest.mark.parametrize("name", PUBLISH_CASES)
def test_publish_times_and_step_counts(name: str) -> None:
    node, options, step_seconds, expected = PUBLISH_CASES[name]
    submissions = Loop(Node(**node), **options).run_rounds(2, step_seconds).node.submissions
    assert {number: value for number, value in submissions.items() if number <= 2} == expected


def test_slow_link_leaves_time_for_training() -> None:
    (estimate := UploadEstimate(0.01, PERIOD)).record_upload(60, PERIOD, is_late=False)
    publish_time, last_time = estimate.compute_publish_times(PERIOD)
    loop = Loop(Node(lead=PERIOD - last_time, margin=last_time - publish_time), overlap=False).run_rounds(1)
    assert PERIOD / 4 < loop.node.submissions[1][0] < PERIOD / 2


@pytest.mark.parametrize("overlap", [False, True])
def test_compilation_in_first_step_neither_counts_nor_defers(overlap: bool) -> None:
    assert Loop(Node(), steps_per_round=10, overlap=overlap).run_steps(1, 90).run_steps(9).node.submissions == {
        1: (99, 10)
    }
    assert not Loop(Node(), overlap=overlap).run_steps(1, 90).run_steps(25).node.submissions


def test_steps_after_late_fault_are_deferred() -> None:
    loop = Loop(Node()).run_steps(100)
    loop.weights.invalidate_weights("a fault")
    assert loop.run_rounds(2).node.submissions == {2: (227, 126)}


def test_update_without_change_is_not_published() -> None:
    loop = Loop(Node(), steps_per_round=2, overlap=False)
    loop.has_changed = False
    loop.run_steps(2).has_changed = True
    assert loop.run_steps(2).node.submissions == {1: (4, 2)}


@pytest.mark.parametrize(("seconds", "is_published"), [((1, 120), False), ((90, 90), True)])
def test_load_publishes_overlapped_steps_only_if_steps_are_long(seconds: tuple[int, int], is_published: bool) -> None:
    loop = Loop(Node(), steps_per_round=10).run_steps(10).run_steps(1, seconds[0]).run_steps(1, seconds[1])
    assert loop.schedule.round.number == 2 and (2 in loop.node.submissions) == is_published


def test_gap_after_each_load_does_not_end_training() -> None:
    loop = Loop(Node(), steps_per_round=10, overlap=False)
    for _ in range(3):
        loop.run_steps(1, 60).run_steps(9)
    assert [step_count for _, step_count in loop.node.submissions.values()] == [10, 10, 10]


@pytest.mark.parametrize(
    ("gap_seconds", "is_late", "round_number", "expected"),
    [(100, True, 9, 100), (100, True, 10, 1), (100, False, 2, 1), (30, True, 2, 1), (500, True, 2, 1)],
)
def test_gap_after_load_counts_once_similar_gap_has_missed_round(
    gap_seconds: float, is_late: bool, round_number: int, expected: float
) -> None:
    estimate = StepEstimate()
    for seconds, follows_load, is_step_late in ((100, True, False), (gap_seconds, False, is_late), (1, False, False)):
        estimate.follows_load = follows_load
        estimate.record_step(seconds, 1, PERIOD, is_late=is_step_late)
    estimate.follows_load = True
    assert estimate.record_step(100, round_number, PERIOD, is_late=False) == expected


@pytest.mark.parametrize(
    ("download_seconds", "uploads", "expected_leads"),
    [
        (1, [], (20, 0)),
        (10, [], (60, 0)),
        (50, [], (100, 0)),
        (1, [(2, False)], (4, 2)),
        (1, [(2, False), (60, False)], (120, 15)),
        (1, [(2, False), (60, True)], (120, 15)),
        (1, [(2, False), (60, False), (60, False)], (120, 60)),
        (1, [(2, False), (60, False), (2, False)], (4, 2)),
        (1, [(2, False), (0.1, True)], (8, 4)),
    ],
)
def test_upload_estimate(
    download_seconds: float, uploads: list[tuple[float, bool]], expected_leads: tuple[float, float]
) -> None:
    estimate = UploadEstimate(download_seconds, PERIOD)
    for seconds, is_late in uploads:
        estimate.record_upload(seconds, PERIOD, is_late=is_late)
    assert tuple(-time for time in estimate.compute_publish_times(0)) == expected_leads


FAR = {"lead": -1000, "last_round": 1}  # A round whose deadline is far away.
SKIPPED = {"start_time": 105}

# Each case has the node, the arguments of Loop, its steps, Node.submissions, the time of the return, and a warning.
CLOSE_CASES = {
    "waits for a near round": ({}, {}, 10, {1: (10, 10)}, 125, ""),
    "waits briefly for a far one": (FAR, {}, 10, {1: (10, 10)}, 26, "writes its model later"),
    "the timeout follows the upload": (
        {"upload_seconds": 50},
        {"close_timeout": 2},
        10,
        {1: (10, 10)},
        62,
        "writes its model later",
    ),
    "a stalled upload ends": ({"down_time": 0}, {"close_timeout": 0}, 10, {1: (10, 10)}, 20, "has not taken it"),
    "an unavailable node is retried": ({"down_time": 0}, {}, 10, {1: (10, 10)}, 310, "with 10 steps that are not"),
    "an earlier update has two periods": (
        {"last_round": 1},
        {"steps_per_round": 10},
        11,
        {1: (10, 10)},
        551,
        "with 1 steps",
    ),
    "overlapped steps get their own round": ({}, {"steps_per_round": 10}, 13, {1: (10, 10), 2: (125, 3)}, 245, ""),
    "a loop that ends at a load publishes no more": ({}, {}, 125, {1: (107, 107)}, 125, "with 18 steps"),
    "nothing to publish": ({}, {}, 0, {}, 0, ""),
    "nothing to publish, without a node": ({"down_time": -5}, {}, 0, {}, 15, "without the node's confirmation"),
    "deferred steps wait for the next round": ({}, SKIPPED, 10, {2: (125, 10)}, 245, ""),
    "deferred steps are published after their load": ({}, SKIPPED, 20, {2: (125, 20)}, 245, ""),
    "deferred steps are published at the timeout": (
        {},
        SKIPPED | {"close_timeout": 0},
        10,
        {1: (115, 10)},
        116,
        "writes its model later",
    ),
    "late deferred steps are reported": ({}, SKIPPED | {"close_timeout": 0}, 16, {1: (121, 16)}, 122, "with 16 steps"),
    "the timeout ends before late deferred steps get a round": (
        {},
        SKIPPED | {"close_timeout": 2.5},
        16,
        {1: (123.5, 16)},
        124.5,
        "with 16 steps",
    ),
    "late steps go into the next round": ({"outcome": UploadState.LATE}, {}, 10, {1: (10, 10), 2: (125, 10)}, 245, ""),
    "the timeout is for all rounds": (
        {"outcome": UploadState.LATE},
        {"close_timeout": 150},
        10,
        {1: (10, 10), 2: (125, 10)},
        162,
        "writes its model later",
    ),
    "a restart waits even for a far round": (FAR | {"was_published": True}, {}, 10, {}, 550, "with 10 steps"),
    "a restart waits for the next round": ({"was_published": True}, {}, 10, {2: (125, 10)}, 245, ""),
}


@pytest.mark.parametrize("name", CLOSE_CASES)
def test_close(name: str, caplog: pytest.LogCaptureFixture) -> None:
    node, options, step_count, submissions, end_time, warning = CLOSE_CASES[name]
    loop = Loop(Node(**node), **options).run_steps(step_count)
    loop.close()
    assert (loop.node.submissions, loop.now) == (submissions, end_time)
    assert warning in caplog.text if warning else "closing" not in caplog.text


# Each case has the node, the arguments of Loop, the time of SIGTERM, Node.submissions, and the time of the return.
TERMINATION_CASES = {
    "a short update is published": ({}, {}, 5, {1: (5, 5)}, 6),
    "a long upload completes": ({"upload_seconds": 50}, {}, 5, {1: (5, 5)}, 55),
    "a stalled upload ends": ({"down_time": 0}, {}, 5, {1: (5, 5)}, 8),
    "a wait for the round ends": ({}, {"steps_per_round": 10, "overlap": False}, 50, {1: (10, 10)}, 50),
    "deferred steps are published at once": ({}, SKIPPED, 112, {1: (112, 7)}, 113),
    "overlapped steps wait briefly": ({}, {}, 110, {1: (107, 107)}, 113),
    "overlapped steps reach a near round": ({}, {}, 123, {1: (107, 107), 2: (125, 16)}, 126),
}


@pytest.mark.parametrize("name", TERMINATION_CASES)
def test_termination(name: str) -> None:
    node, options, signal_time, submissions, end_time = TERMINATION_CASES[name]
    loop = Loop(Node(**node), **options)
    loop.termination_time = signal_time
    while loop.termination_time < math.inf:
        loop.run_steps(1)
    assert (loop.node.submissions, loop.now) == (submissions, end_time)


@pytest.mark.parametrize(
    ("node", "expected_rounds"), [({"moves": False}, [1, 2]), ({"fragment_count": 2}, [1, 2]), ({}, [1])]
)
def test_termination_after_load_publishes_earlier_work(node: dict[str, Any], expected_rounds: list[int]) -> None:
    loop = Loop(Node(**node), overlap=False).run_rounds(1)
    loop.termination_time = loop.now
    loop.run_actions()
    assert list(loop.node.submissions) == expected_rounds


@pytest.mark.parametrize("outcome", [UploadState.LATE, UploadState.NOT_STORED])
@pytest.mark.parametrize(("sync_seconds", "expected"), [(2, {1: (120, 10), 2: (122, 10)}), (5, {1: (120, 10)})])
def test_late_update_of_termination_waits_for_next_round(
    outcome: UploadState, sync_seconds: float, expected: dict[int, tuple[float, int]]
) -> None:
    loop = Loop(Node(outcome=outcome, upload_seconds=0, sync_seconds=sync_seconds)).run_steps(10)
    loop.now = loop.termination_time = PERIOD
    loop.run_actions()
    assert loop.node.submissions == expected and loop.now <= PERIOD + 3


def test_model_that_has_skipped_a_load_is_dropped_if_termination_restarts() -> None:
    loop = Loop(Node()).run_steps(120)
    loop.now += 10
    loop.schedule.begin_termination(loop.now)
    assert loop.schedule.choose_action(loop.now, loop.node.get_view(loop.now)) == Action.LOAD
    loop.weights.skip_load()
    loop.termination_time = loop.now
    loop.run_actions()
    assert (list(loop.node.submissions), loop.weights.dropped_step_count, loop.loads[-1]) == ([1], 13, Source.BASE)


def test_termination_ends_wait_of_close() -> None:
    loop = Loop(Node(), close_timeout=math.inf).run_steps(10)
    loop.termination_time = 30
    loop.close()
    assert (loop.node.submissions, loop.now) == ({1: (10, 10)}, 30)


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (RunEndedError(), [Action.LOAD, Action.FAIL]),
        (LabRemovedError(), [Action.LOAD, Action.FAIL]),
        (RuntimeError(), [Action.FAIL, Action.FAIL]),
    ],
)
def test_last_model_is_loaded_before_final_error(error: Exception, expected: list[Action]) -> None:
    loop = Loop(Node()).run_steps(3)
    loop.schedule.record_step(4, 1)
    for action in expected:
        assert loop.schedule.choose_action(4, replace(loop.node.get_view(4), error=error)) == action
        loop.weights.end_load()


def test_invalid_update_discards_overlapped_steps() -> None:
    loop = Loop(Node(outcome=UploadState.INVALID, moves=False)).run_rounds(1)
    assert loop.loads == [Source.BASE, Source.BASE] and loop.schedule.follows_refusal and not loop.weights.has_backup


@pytest.mark.parametrize("outcome", [UploadState.QUEUED, UploadState.LATE])
def test_only_snapshot_that_node_has_checked_is_backed_up(outcome: UploadState) -> None:
    assert Loop(Node(outcome=outcome, moves=False)).run_rounds(1).weights.has_backup == (outcome == UploadState.QUEUED)


def test_joining_lab_trains_for_third_of_cycle() -> None:
    loop = Loop(Node(fragment_count=8), start_time=10 * PERIOD + 5).run_rounds(20)
    step_counts = {number: step_count for number, (_, step_count) in loop.node.submissions.items()}
    assert (min(step_counts), step_counts[13]) == (13, 342)
    assert step_counts[19] == 9 * PERIOD - 18, "the steps of round 11 are deferred to that fragment's next update"


@pytest.mark.parametrize("fragment_count", [1, 8])
def test_rejected_update_is_no_divergence(fragment_count: int) -> None:
    loop = Loop(Node(fragment_count=fragment_count, rejected_rounds=[10])).run_rounds(10)
    assert not loop.schedule.follows_refusal
    submissions = loop.run_rounds(20).node.submissions
    assert list(submissions) == list(range(1, 21)) and loop.weights.dropped_step_count == 0
    assert submissions[10 + fragment_count][1] == 2 * fragment_count * PERIOD


def test_steps_are_carried_twice() -> None:
    loop = Loop(Node(rejected_rounds=[2, 3, 4])).run_rounds(5)
    assert [step_count for _, step_count in loop.node.submissions.values()] == [107, 120, 240, 360, 120]
    assert loop.weights.dropped_step_count == 360


def test_steps_before_gap_across_deadline_go_into_next_round() -> None:
    loop = Loop(Node()).run_steps(100).run_steps(1, 30).run_rounds(2)
    assert loop.node.submissions == {2: (216, 187)}


def test_fault_costs_no_further_round_with_fragments() -> None:
    loop = Loop(Node(fragment_count=8)).run_rounds(9).run_steps(30)
    loop.weights.invalidate_weights("a fault")
    assert list(loop.run_rounds(20).node.submissions) == list(range(1, 21))


def test_steps_of_earlier_optimizers_count_as_training() -> None:
    loop = Loop(Node())
    while loop.schedule.round.number < 3:
        for step_count in (None, None, None, None, 1):
            loop.now += 1
            loop.schedule.record_step(loop.now, step_count)
            loop.run_actions()  # as after each batch of Lightning
    assert list(loop.node.submissions) == [1, 2]


@pytest.mark.parametrize("close_timeout", [None, 5, math.inf])
def test_evaluation_that_outlasts_round_blocks_neither_updates_nor_close(close_timeout: float | None) -> None:
    loop = Loop(Node(), close_timeout=close_timeout)
    loop.load_seconds = 1.1 * PERIOD
    assert list(loop.run_rounds(7).node.submissions) == [1, 3, 5, 7]
    close_time = loop.run_steps(2).now
    loop.close()
    assert 9 in loop.node.submissions and loop.now - close_time < 4 * PERIOD


@pytest.mark.parametrize("is_moved", [False, True])
def test_close_reports_work_of_rounds_that_did_not_move_model(is_moved: bool) -> None:
    loop = Loop(Node(), steps_per_round=10, overlap=False).run_rounds(1)
    if not is_moved:
        loop.node._list_hashes = lambda _: loop.schedule.round.base_hashes
    loop.run_rounds(4).close()
    assert (loop.schedule.has_dropped_last_steps, loop.weights.dropped_step_count) == (
        not is_moved,
        30 * (not is_moved),
    )


OWN, BASE, REBASED, CARRIED = Source.OWN, Source.BASE, Source.STEPS_SINCE_SNAPSHOT, Source.STEPS_SINCE_PREVIOUS_BASE


@pytest.mark.parametrize(
    ("base_hashes", "ending", "expected_sources", "expected_step_counts"),
    [
        ("aBc", Ending.SUBMITTED, [OWN, REBASED, OWN], [13, 3, 13]),
        ("aBC", Ending.SUBMITTED, [OWN, REBASED, CARRIED], [13, 3, 13]),
        ("abC", Ending.SUBMITTED, [OWN, OWN, CARRIED], [13, 3, 13]),
        ("aBc", Ending.MISSED, [OWN, CARRIED, OWN], [13, 13, 13]),
        ("aBc", Ending.DISCARDED, [BASE, BASE, BASE], [0, 0, 0]),
    ],
)
def test_load_writes_only_fragments_that_have_moved(
    base_hashes: str, ending: Ending, expected_sources: list[Source], expected_step_counts: list[int]
) -> None:
    (weights := WeightState(3)).adopt_bases("abc", 0, Ending.MISSED)
    weights.end_load()
    weights.record_steps(10, 10)
    weights.record_snapshot(1)
    weights.record_steps(3, 3)
    weights.adopt_bases(base_hashes, 1, ending)
    assert weights.pending_sources == expected_sources
    assert [fragment.step_count for fragment in weights.fragments] == expected_step_counts


def create_trained_state(*, has_snapshot: bool, later_step_count: int) -> WeightState:
    (weights := WeightState(1)).adopt_bases(["first"], 0, Ending.MISSED)
    weights.end_load()
    weights.record_steps(10, 10)
    if has_snapshot:
        weights.record_snapshot(0)
    weights.record_steps(later_step_count, later_step_count)
    return weights


@pytest.mark.parametrize(
    ("has_snapshot", "later_step_count", "base_hash", "ending", "expected"),
    [
        (True, 0, "second", Ending.SUBMITTED, (Source.BASE, 0, 0)),
        (True, 3, "second", Ending.SUBMITTED, (Source.STEPS_SINCE_SNAPSHOT, 3, 3)),
        (True, 3, "first", Ending.SUBMITTED, (Source.OWN, 3, 13)),
        (False, 0, "second", Ending.MISSED, (CARRIED, 10, 10)),
        (True, 3, "second", Ending.MISSED, (CARRIED, 13, 13)),
        (True, 3, "second", Ending.UNMOVED, (CARRIED, 3, 13)),
        (True, 3, "second", Ending.UNKNOWN, (REBASED, 3, 3)),
        (False, 0, "first", Ending.MISSED, (Source.OWN, 10, 10)),
        (False, 3, "second", Ending.POSTPONED, (Source.STEPS_SINCE_PREVIOUS_BASE, 13, 13)),
        (True, 3, "second", Ending.POSTPONED, (Source.STEPS_SINCE_PREVIOUS_BASE, 13, 13)),
        (True, 3, "first", Ending.POSTPONED, (Source.OWN, 13, 13)),
        (True, 3, "second", Ending.DISCARDED, (Source.BASE, 0, 0)),
        (True, 3, "first", Ending.DISCARDED, (Source.BASE, 0, 0)),
    ],
)
def test_source_of_load(
    has_snapshot: bool, later_step_count: int, base_hash: str, ending: Ending, expected: tuple[Source, int, float]
) -> None:
    weights = create_trained_state(has_snapshot=has_snapshot, later_step_count=later_step_count)
    weights.adopt_bases([base_hash], 0, ending)
    assert (*weights.pending_sources, weights.step_count, weights.fragments[0].training_periods) == expected
    assert (weights.contents == Contents.CERTIFIED) == (expected[0] == Source.BASE)


@pytest.mark.parametrize(
    ("events", "expected"),
    [
        ("fault", Source.BACKUP),
        ("refusal fault", Source.BACKUP),
        ("fault fault fault refusal fault refusal fault", Source.BACKUP),
        ("fault refusal refusal refusal", Source.BASE),
        ("refusal refusal backup refusal", Source.BACKUP),
        ("move fault", Source.BASE),
        ("rollback", Source.BASE),
        ("close", Source.OWN),
        ("invalidate close", Source.BACKUP),
        ("move close", Source.BASE),
    ],
)
def test_backup_of_unmoved_round(events: str, expected: Source) -> None:
    weights = create_trained_state(has_snapshot=True, later_step_count=1)
    weights.record_backup(0)
    weights.adopt_bases(["first"], 0, Ending.SUBMITTED)
    handlers = {
        "invalidate": lambda: weights.invalidate_weights("a fault"),
        "fault": lambda: (weights.invalidate_weights("a fault"), weights.start_restore()),
        "refusal": lambda: weights.adopt_bases(["first"], 0, Ending.DISCARDED),
        "rollback": lambda: weights.adopt_bases(["first"], 0, Ending.DISCARDED, is_rolled_back=True),
        "move": lambda: weights.adopt_bases(["second"], 0, Ending.POSTPONED),
        "backup": lambda: weights.record_backup(0),
        "close": weights.start_final_load,
    }
    for event in events.split():
        handlers[event]()
    assert weights.pending_sources == [expected]
