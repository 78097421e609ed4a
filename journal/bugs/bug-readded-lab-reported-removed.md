# A lab that was added again was reported as removed during its catch-up

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** A lab was removed, added again 1,440 rounds later, and lost its disk. For 2 s of its catch-up the phase was `removed`, and `jinhollow train` exited.

**Cause.** The status took the membership from the local history, also while that was still growing.

**Fix.** A node that was not current at its removal reports `joining` until its history has not grown for 10 s. That also covers a start from a directory that ends with the
removal. Cost: a removed lab that restarts reports `joining` for 10 s. A [longer partition](bug-partitioned-readded-lab-reported-removed.md) was a separate bug.

**Test.** `TestLabThatWasAddedAgainIsNotReportedAsRemovedBeforeItsCatchUp`.
