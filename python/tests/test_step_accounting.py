"""Each step is published once, or reported as dropped. The weights are sets of steps, and the node's faults random."""

import math
import random
import re
from dataclasses import dataclass, field

import pytest

from jinhollow.messages import NodeView, Round, RoundResult, Upload, UploadState
from jinhollow.schedule import Action, Options, Schedule
from jinhollow.shard import Roster
from jinhollow.weightstate import Source

pytestmark = pytest.mark.quick

PERIOD, UPLOAD_SECONDS, WAIT_SECONDS = 20, 1, 0.5
FAULTS = ["rejected", "late", "lost response", "invalid", "unmoved", "paused", "rollback", "no entry"]
# Another trainer process has the accepted entry.
FOREIGN_STATES = {"foreign": UploadState.ALREADY_PUBLISHED, "foreign and late": UploadState.NOT_STORED}


@dataclass
class Node:
    """Round r lasts from (r - 1) * PERIOD to r * PERIOD."""

    faults: list[str]
    """By round. An empty one is none."""
    hashes: list[str]
    published: list[list[int]]
    """The steps that have reached each fragment of a certified model."""
    updates: dict[int, tuple[float, set[int], int]] = field(default_factory=dict)
    """The end of the upload, the steps and the token count, by round."""
    results: list[RoundResult] = field(default_factory=list)
    finalized_round: int = 0
    rollback_round: int = 0
    token_count: int = 0

    def get_view(self, now: float) -> NodeView:
        while now >= (self.finalized_round + 1) * PERIOD:
            self.finalize_round()
        number, upload = self.finalized_round + 1, None
        if self.updates:
            end_time = self.updates[last_round := max(self.updates)][0]
            states = {"late": UploadState.LATE, "lost response": UploadState.LATE, "invalid": UploadState.INVALID}
            state = states.get(self.faults[last_round], UploadState.QUEUED)
            state = UploadState.LATE if end_time > last_round * PERIOD else state
            state = FOREIGN_STATES.get(self.faults[last_round], state)
            upload = Upload(last_round, UploadState.SENDING if now < end_time else state, min(now, end_time))
        is_paused, last_time = self.faults[number] == "paused", number * PERIOD - 2
        open_round = Round(number, tuple(self.hashes), Roster((1,), 0), PERIOD, is_paused, False, self.rollback_round)
        return NodeView(open_round, last_time - 1, last_time, now, upload=upload, results=tuple(self.results))

    def finalize_round(self) -> None:
        number = self.finalized_round = self.finalized_round + 1
        fault, index = self.faults[number], number % len(self.hashes)
        end_time, steps, token_count = self.updates.get(number, (math.inf, set(), 0))
        is_accepted = end_time <= number * PERIOD and fault not in ("rejected", "late", "invalid")
        if fault in FOREIGN_STATES:
            is_accepted, steps, token_count = True, set(), 0
        is_moved = fault not in ("unmoved", "paused", "rollback")
        self.token_count += token_count * is_accepted
        if is_moved:
            self.hashes[index] = str(number)
            self.published[index] += steps if is_accepted else []
        if fault == "rollback":
            self.hashes, self.rollback_round = [f"before {number}"] * len(self.hashes), number
        if fault not in ("paused", "no entry"):
            reason = None if is_accepted else "rejected" if fault == "rejected" else "missing"
            self.results.append(RoundResult(number, is_accepted, reason, is_moved))


class Job:
    """Carries out the actions as Lab and WeightExchange do. Each step has one token."""

    def __init__(self, node: Node, options: Options) -> None:
        self.node, self.schedule = node, Schedule(options, len(node.hashes))
        self.now, self.step_count, self.token_count = 0.0, 0, 0
        self.steps: list[set[int]] = [set() for _ in node.hashes]
        """Those that each fragment has beyond its base."""
        self.snapshot, self.backups = set[int](), {}
        self.run_actions()

    def run_step(self, seconds: float, *, is_finite: bool = True) -> None:
        self.now, self.step_count, self.token_count = self.now + seconds, self.step_count + 1, self.token_count + 1
        for steps in self.steps:
            steps.add(self.step_count)
        if not is_finite:
            self.schedule.weights.invalidate_weights("a weight is not finite")
        self.schedule.record_step(self.now, 1)
        self.run_actions()

    def run_actions(self) -> None:
        for _ in range(10_000):
            action = self.schedule.choose_action(self.now, self.node.get_view(self.now))
            index = self.schedule.round.fragment_index
            if action == Action.CONTINUE:
                return
            if action == Action.WAIT:
                self.now += WAIT_SECONDS
            elif action == Action.PUBLISH:
                submission = self.schedule.record_snapshot(self.now, {"tokens": self.token_count}, has_changed=True)
                self.snapshot, self.token_count = set(self.steps[index]), 0
                update = self.now + UPLOAD_SECONDS, self.snapshot, submission.report.get("tokens", 0)
                assert submission.round_number not in self.node.updates and update[2] <= len(self.snapshot)
                self.node.updates[submission.round_number] = update
            elif action == Action.BACK_UP:
                self.backups[index] = self.snapshot
                self.schedule.record_backup(is_saved=True)
            else:
                self.load_model()
        raise AssertionError("the job is blocked")

    def load_model(self) -> None:
        sources = self.schedule.weights.pending_sources
        for index, (source, steps) in enumerate(zip(sources, self.steps, strict=True)):
            kept = {
                Source.BASE: set(),
                Source.BACKUP: self.backups.get(index),
                Source.STEPS_SINCE_SNAPSHOT: steps - self.snapshot,
            }
            self.steps[index] = set(kept.get(source, steps))
        if set(sources) <= {Source.BASE, Source.BACKUP}:
            self.token_count = 0
        self.schedule.end_load(self.now)


@pytest.mark.parametrize("fault_kinds", [FAULTS, [*FAULTS, *FOREIGN_STATES]], ids=["one trainer", "two trainers"])
@pytest.mark.parametrize("fragment_count", [1, 8])
def test_steps_are_published_once_or_reported(
    fragment_count: int, fault_kinds: list[str], caplog: pytest.LogCaptureFixture
) -> None:
    closing_results = set()
    for seed in range(200):
        generator = random.Random(seed)
        caplog.clear()
        kinds = generator.sample(fault_kinds, generator.randint(1, 3))
        faults = [generator.choice(kinds) if generator.random() < 0.3 else "" for _ in range(1000)]
        node = Node(faults, ["genesis"] * fragment_count, [[] for _ in range(fragment_count)])
        timeout = generator.choice([None, math.inf, 0, 15, 30])
        job = Job(node, Options(generator.choice([None, 6]), generator.random() < 0.5, timeout))
        for _ in range(generator.randint(1, 300)):
            seconds = generator.choice([PERIOD / 2, 3 * PERIOD]) if generator.random() < 0.01 else 1
            job.run_step(seconds, is_finite=generator.random() > 0.005)

        close_time, held_steps = job.now, set.intersection(*job.steps)
        job.schedule.begin_close(job.now)
        job.run_actions()
        upload_count = sum(end_time > close_time for end_time, _, _ in node.updates.values())
        if timeout is not None:
            assert job.now - close_time <= timeout + upload_count * UPLOAD_SECONDS + WAIT_SECONDS, seed
        if (last_round := job.schedule.round.number) > node.finalized_round and faults[last_round] != "invalid":
            is_stored = faults[last_round] not in ("late", "lost response", *FOREIGN_STATES)
            faults[last_round] = "" if is_stored else "late"  # close() has warned that it lacks the round's result.
        node.get_view(job.now + PERIOD)

        is_certain = "no entry" not in kinds  # Otherwise steps that are reported as dropped may have counted.
        for published, fragment in zip(node.published, job.schedule.weights.fragments, strict=True):
            assert len(published) == len(set(published)), seed
            assert len(published) + fragment.dropped_step_count >= job.step_count, seed
            assert len(published) + fragment.dropped_step_count == job.step_count or not is_certain, seed
        reported_count = sum(map(int, re.findall(r"dropping (?:up to )?(\d+) steps", caplog.text)))
        assert reported_count >= job.schedule.weights.dropped_step_count, seed
        assert reported_count == job.schedule.weights.dropped_step_count or fragment_count > 1, seed
        assert node.token_count <= job.step_count, seed
        assert not held_steps.difference(*node.published) or job.schedule.has_dropped_last_steps, seed
        closing_results.add(job.schedule.has_dropped_last_steps)
    assert closing_results == {False, True}


def test_step_after_last_load_is_dropped_and_reported(caplog: pytest.LogCaptureFixture) -> None:
    job = Job(Node([""] * 10, ["genesis"], [[]]), Options(None, True, None))
    for _ in range(2):
        job.run_step(1)
        job.schedule.begin_close(job.now)
        job.run_actions()
    assert (job.node.published, job.steps, job.schedule.weights.dropped_step_count) == ([[1]], [set()], 1)
    assert job.schedule.has_dropped_last_steps and caplog.messages == [
        "dropping 1 steps that are not in the certified model"
    ]
