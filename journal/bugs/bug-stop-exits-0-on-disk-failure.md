# A stop during a disk failure hides the undelivered update

Status: fixed

**Found by** a model-run tester of the fixes of roster changes.

**Symptom.** After a 202 and a failed write, the status said `published: false`, and SIGTERM exited with 0. The update was `rejected`.

**Cause.** A disk failure closes the round, and the signer then has no own header.

**Fix.** The replica remembers the last closed round with an own header, so the status is true and the stop exits with 1. It has no cost.

**Test.** `TestDrainReportsTheUpdateThatADiskFailureHolds`.
