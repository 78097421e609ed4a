# A node served round documents without their transitions

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** After damage to `transitions.log` and any disk failure, documents had status 200 and did not verify.

**Cause.** The reopened archive dropped the damaged record, and only a start rebuilt it.

**Fix.** A reopen writes the transitions, the evidence and the open decision back from memory before it serves anything, and has lost rounds fetched again.

**Test.** `TestReopenRestoresWhatTheFilesHaveLost`.
