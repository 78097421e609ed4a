# Before the upgrade vote, a copy and its original can both keep running

Status: open

**Found by** a model-run tester, on real nodes, in 3 of 9 trials.

**Symptom.** A network of release 0.4.0 has replaced its binaries and not yet voted. A node starts, freezes, is replaced from a copy of its directory in the same round, and wakes two rounds later.
Neither process exits until the vote. One abstains repeatedly, and the lab is at times listed as silent. There was no evidence against it.

**Cause.** Both sessions have the same upper half. If the copy draws the lesser one it must yield, but `isRival` is false, because the original's session is among its earlier ones.

**Test.** `TestOriginalOrCopyOfTheSameRoundStopsIfNoDecisionNamesASession` is expected to fail. Its control copies the directory one round later.
