# A lab that was down for one second lost its update

Status: fixed

**Found by** a model-run check of the fault tests, and repeated on real processes by a model-run tester.

**Symptom.** A light node that was killed after its 202 and started 1 s later was refused as unavailable, if a full node was paused or its old connections had not been closed.

**Cause.** Its key check delayed its first link to over 3 s after the closing, which was the timeout of its key.

**Fix.** No update is refused as unavailable within 5.25 s of the closing, which adds the longest key check to that timeout. That [also holds if no chunk has arrived](bug-restart-before-first-chunk.md).
The approvals of other updates still wait for 3 s.
Skipping the key check after a crash was not built: a process that restarts by mistake would then supersede its replacement on another host.
The cost: a round in which a lab withholds its key, or fails for good between its publish and the closing, takes about 2 s longer.

**Test.** `TestLabThatIsDownForASecondAfterItsPublishLosesNoUpdate` and `TestLabThatFailsAtTheClosingHasTimeToRestart`.
