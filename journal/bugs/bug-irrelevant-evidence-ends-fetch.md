# An irrelevant proof ended the fetch of the right one

Status: fixed

**Found by** a model-run tester of voting.

**Symptom.** A faulty full node answered with a proof of round 0, and light nodes never got that of the punishment.

**Cause.** Any valid proof against the lab counted.

**Fix.** A fetched proof counts, and is stored, only if its round is after the lab's previous punishment or unban, and not after this one.

**Test.** `TestIrrelevantProofDoesNotEndTheFetch`.
