# A crash between a decision and its model lost the round's sketches

Status: fixed

**Found by** a model-run review of the storage fixes.

**Symptom.** On real processes, four full nodes were killed at a round's decision. After the restart they paid a noisy replay of an update of that round (3 of 3 runs, and 0 of 3 with the fix).

**Cause.** Only `Round.Close` stored sketches and samples, and a decided round is not audited again. A node that left a round to catch up lost them too.

**Fix.** The inputs of each measurement go to `audit/pending.log` with the [digests](bug-crash-loses-replay-digests.md), before an approval is released. When the round closes, or a later one opens,
the node measures them again and adds them to its history by the usual code. Sketches alone would not do: without the samples the audit can refuse an honest lab with a fixed data order.
The marks that a judgement sets (`opposed`, `outlier`, common data) are not restored. Each can only lead to a refusal.

**Cost.** A full node syncs up to 9 kB more per update before its approvals, 5 MB at 600 labs. Above about 120 labs it recreates the log in every round, which takes two more fsyncs.
Under protocol version 3, which has no sign digests, the fsync of each batch of approvals is new. No release has this file.

**Tests.** `TestNoisyReplayIsRefusedAfterACrashBeforeTheRoundCloses`, `TestPendingSamplesSurviveAPowerLoss` and `TestInterruptedRoundsGiveTheHistoryOfClosedOnes` fail without the fix.
`TestInterruptedRoundIsNotRestoredIfUnusable` covers a rollback, other audit stripes and a missing table.
