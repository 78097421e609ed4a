# A lab that reached one full node was never current again after a gap

Status: fixed

**Found by** a model-run tester of the core.

**Symptom.** After its only link had held its bytes for 3.5 s, a light node waited for a quorum's deadline samples in every later round, and its trainer missed them all.

**Cause.** The mark of an interruption was cleared only once that query had ended before the deadline, which it never did without a quorum.

**Fix.** The mark no longer passes to the next round if the node has been current since a time at which it and all its samples had time left. The round after the gap can still be missed.

**Test.** `TestNodeWithoutAQuorumIsCurrentInTheRoundAfterAnInterruption`.
