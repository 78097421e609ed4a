# Damaged evidence was not fetched again

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** A flipped bit in `evidence.log` removed the proof of the ban in force for good.

**Cause.** A start took any proof against a lab for all of them.

**Fix.** Each punishment in the tables needs [its own proof](bug-evidence-lost-after-restore.md).

**Test.** `TestLostProofIsFetchedAfterARestart`.
