# Only the oldest lease kept its checkpoint

Status: fixed

- **Found by:** a model-run tester of the operator's tools, as a lead.
- **How it showed:** With downloads of two checkpoints in progress, retention deleted the newer one.
- **Cause:** `pruneFiles` knew only the oldest leased round.
- **Fix:** It keeps every leased checkpoint, and those that stand for the aggregate of a later rollback or skip.
- **Test:** `TestRetentionKeepsEveryLeasedCheckpoint`.
- **Cost:** Peers can keep each checkpoint of the last 32 rounds on the disk.
