# The offline ledger omits the last document's rollback

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** `ledger export --details --genesis` had `undone=false` in every row if the last document was the round of the rollback.

**Cause.** Rollbacks came from `transitions`, which end before a document's own round.

**Fix.** The newest document's own amendment counts too. Cost: `--details` refuses a document without a model certificate where a later one exists,
since its columns would be a guess.

**Test.** `TestOfflineLedgerReportsOnlyCertifiedRollbacks`.
