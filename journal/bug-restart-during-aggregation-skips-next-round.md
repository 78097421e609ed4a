# A node that restarts during the aggregation after a crash skips the next round too

Status: open

**Found by** a model-run tester of recovery, in the simulator. It was not run on real processes.

**Symptom.** A light node crashed when round 2 opened, and restarted at its first decision, 2.3 s before the first model in the control. It published in neither round 2 nor round 3
if one of 7 full nodes was down, or if the crash was a power loss. Full and light nodes that crashed at the first decision and restarted 0.1 s later skipped round 3 under the same conditions.
A clean stop cost no round.

**Cause.** After a crash a node [signs no header through round D+1](../docs/protocol.md#start), where D is the last decided round. During the aggregation, D is the round in progress.
The node cannot exclude that its earlier process held that round's model and signed in the next. Only the same directory lock and a reply of every full node lift the rule.

**Attempts.** None. `TestCrashAfterTheDecisionSkipsTheNextRound` requires the rule, which prevents a second header.

**Test.** `TestRestartDuringAggregationSkipsOnlyTheRoundInProgress` is expected to fail in both cases. It passes after a process crash with all full nodes running.
