# A node that restarts during the aggregation after a crash skips the next round too

Status: specified as a limit in [the guarantees](../../docs/guarantees.md#when-an-honest-lab-can-sign-twice); the second lost round could be avoided

**Found by** a model-run tester of recovery, in the simulator. It was not run on real processes.

**Symptom.** A light node crashed when round 2 opened, and restarted at its first decision, 2.3 s before the first model in the control. It published in neither round 2 nor round 3
if one of 7 full nodes was down, or if the crash was a power loss. Full and light nodes that crashed at the first decision and restarted 0.1 s later skipped round 3 under the same conditions.
A clean stop cost no round.

**Cause.** The decision of the round in progress names the [session](../../docs/protocol.md#start) of the crashed process, which may have held that round's model and signed in the next.

**Partial fix.** A registration reply states that its sender has not signed the open round's model. If a quorum of other nodes says so, and the process holds its predecessor's directory lock,
that predecessor ended before the model existed. The node then skips only the round in progress.

**Why the restarted node cannot do better alone.** After a power loss the lock is new, as it is for a copy of a running node. The two get the same replies if the running node's neighbours are outside the quorum.
The model may be certified a moment later, and that node then signs in the next round before it learns of the session. A rule that lets the first sign lets the copy sign a second header, for which promise 2 bans an honest lab.
Likewise, once the model may exist and a full node is down, that node may hold a header that the directory lacks.

**What remains fixable** (derived, not built). The argument assumes that a process which decision r names signs in round r+1 without asking anybody. That is a choice, so it does not force the loss of two rounds.
A lab loses two only if decision r does not accept it. Suppose that every process of such a lab, the named one too, had to register with a quorum before it signs a header in round r+1.
Two quorums share an honest node, so at most one process would find no rival, and it could sign even with an empty disk. A crash would then cost round r or round r+1, and not both.
The price is a quorum's replies for each lab that returns from a missed round, and a rule in a new protocol version. A session that decision r names for the first time needs no replies, as today.

The one remaining round follows from signing headers without a quorum, like the [cases of a second signature](../certified-handover.md#which-second-signatures-are-forced).

**Tests.** `TestRestartDuringAggregationSkipsOnlyTheRoundInProgress`, `TestRestartDuringAggregationAfterAPowerLossSkipsTheNextRound`, `TestCrashBeforeTheModelSkipsNoFurtherRoundOnlyIfTheProcessHasEnded`.
