# A node that restarts during the aggregation after a crash skips the next round too

Status: specified as a limit in [the guarantees](../../docs/guarantees.md#when-an-honest-lab-can-sign-twice)

**Found by** a model-run tester of recovery, in the simulator. It was not run on real processes.

**Symptom.** A light node crashed when round 2 opened, and restarted at its first decision, 2.3 s before the first model in the control. It published in neither round 2 nor round 3
if one of 7 full nodes was down, or if the crash was a power loss. Full and light nodes that crashed at the first decision and restarted 0.1 s later skipped round 3 under the same conditions.
A clean stop cost no round.

**Cause.** The decision of the round in progress names the [session](../../docs/protocol.md#start) of the crashed process, which may have held that round's model and signed in the next.

**Partial fix.** A registration reply states that its sender has not signed the open round's model. If a quorum of other nodes says so, and the process holds its predecessor's directory lock,
that predecessor ended before the model existed. The node then skips only the round in progress.

**Why the rest stays.** After a power loss the lock is new, as it is for a copy of a running node. The two get the same replies if the running node's neighbours are outside the quorum.
The model may be certified a moment later, and that node then signs in the next round before it learns of the session. A rule that lets the first sign lets the copy sign a second header.
Likewise, once the model may exist and a full node is down, that node may hold a header that the directory lacks.

**Tests.** `TestRestartDuringAggregationSkipsOnlyTheRoundInProgress`, `TestRestartDuringAggregationAfterAPowerLossSkipsTheNextRound`, `TestCrashBeforeTheModelSkipsNoFurtherRoundOnlyIfTheProcessHasEnded`.
