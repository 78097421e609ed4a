# A crash loses a round's digests, so its uploads can be paid again

Status: open

**Found by** a model-run tester of the core.

**How it showed.** On real processes, all four full nodes were killed at a round's decision, and restarted with their disks. After the sketches had expired and a vote had changed `update_bits` from 3 to 2,
a lab uploaded its file of that round again. 4 of 4 such replays were accepted, 0 of 6 without the crash, and 0 of 3 when two full nodes crashed.

**Cause.** Only the audit's `Round.Close` stores the [sign digests](bug-upload-paid-again-at-another-width.md). It runs when the round has its model, over the measurements in memory.
A node that restarts after the decision does not audit the accepted updates again, so it stores no digest.

`averagedDigests` has the same defect. So an update that changes only averaged tensors is paid again without any vote. That was reproduced in virtual time, and not run on real processes.

**No fix was attempted,** for lack of time. A restarted node could compute both digests from its stored audit pieces.

**Test.** `TestReplayIsRejectedAfterACrashBetweenDecisionAndModel` is expected to fail for both kinds of digest. Its controls without a crash pass.
