# A rollback to a round of release 0.2.0 was reported as skipped

Status: fixed

- **Found by:** a model-run tester of the operator's tools.
- **How it showed:** The model had the target's weights, but `status`, `explain` and the ledger called the rollback skipped and no round undone.
- **Cause:** The [fix for skipped rollbacks](bug-skipped-rollback-reported.md) required the target's model hash. A checkpoint of format 1 is migrated, which changes its hash.
- **Fix:** Across formats a rollback counts if the hash differs from the previous round's, which a skip keeps. If it is the same, the model may have been the target
  already, so the text says that the rollback left it unchanged. The node and the offline export share `ledger.History`. In the round that migrates the model a
  skip changes the hash too, so no node approves a rollback in it. If earlier releases have agreed on one there and skipped it, it counts as applied:
  no certificate tells the two apart.
- **Test:** `TestRollbackToFormatVersion1IsReported`, `TestOfflineLedgerReportsRollbacksToFormatVersion1`, `upgrade_from_0.2.0.txtar`.
- **Cost:** A rollback waits one round after the upgrade from 0.2.0. An offline `--details` also needs the round before a rollback across formats.
