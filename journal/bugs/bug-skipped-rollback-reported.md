# A skipped rollback is reported as done

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** After `model skip` in the round that had agreed on a rollback, `status`, `explain` and the ledger called the rounds undone, although
their updates were still in the model.

**Cause.** `ListRollbacks` read the configs alone.

**Fix.** A rollback counts only if the certified model hash of its round is the target's. The texts tell a pending, a skipped and a completed rollback
apart, and the ledger has `model_moved` only with a model certificate. It costs one read of the archive per rollback and request.

**Test.** `TestSkippedRollbackIsNotReported` and `TestOfflineLedgerReportsOnlyCertifiedRollbacks`.
