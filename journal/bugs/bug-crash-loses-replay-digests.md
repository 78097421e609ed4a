# A crash lost a round's digests, so its uploads could be paid again

Status: fixed

**Found by** a model-run tester of the core.

**How it showed.** On real processes, all four full nodes were killed at a round's decision, and restarted with their disks. After the sketches had expired and a vote had changed `update_bits` from 3 to 2,
a lab uploaded its file of that round again. 4 of 4 such replays were accepted, 0 of 6 without the crash, and 0 of 3 when two full nodes crashed.

**Cause.** Only the audit's `Round.Close` stored the [sign digests](bug-upload-paid-again-at-another-width.md), from the measurements in memory, once the round had its model.
A node that restarts after the decision does not audit the accepted updates again. The digests of updates with only averaged tensors had the same defect, and their replay needs no vote.

**Fix.** A node syncs the digests of all measured updates to `audit/pending.log` before it releases an approval. When the round closes, or a later one opens, it keeps those that the certified table accepts.
So every honest approver of an accepted update has its digest. Auditing the stored pieces again was not built: a node that restarts after the model certificate never reopens the round.

A [later fix](bug-crash-loses-sketches.md) keeps the sketches of that round too.

**Cost.** One fsync per batch of approvals, concurrent with that of the pieces. A restart appends the last round's digests a second time, 4.8 kB at 600 labs.

**Tests.** `TestReplayIsRejectedAfterACrashBetweenDecisionAndModel` fails without the fix, for both kinds of digest. `TestDigestsSurviveAPowerLossBeforeTheRoundCloses` covers a round that is never reopened.

**Since protocol version 5,** the certified tables are the only replay index, so the digest logs and their unit tests are [deleted](../reputation.md#the-audit).
