# A vote that was repeated after a failed write was lost

Status: fixed

**Found by** a model-run tester of disk faults, and one of roster changes.

**Symptom.** After `roster propose` had failed on a full disk, the repeated command exited 0. No peer received the proposal, and a restart lost it.

**Cause.** Approvals and address records were marked as taken before their write.

**Fix.** After a failed write, the next attempt stores and sends all records. A failed write of `conflict.json` is repeated too.

**Test.** `TestProposalRepeatedAfterAFailedWriteIsStoredAndSent`, `TestNoDiskFailureLosesAConfirmedProposal`.
