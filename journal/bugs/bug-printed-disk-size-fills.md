# A disk of the printed size filled for good

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** A light node with 1.05 times the printed size was down from round 23 to 36. It stalled at checkpoint 40 with `no space left on device`. One rollback did the same.
- **Cause:** A node pruned only after a durable checkpoint, so a full disk never pruned. The estimate counted no loaded checkpoint, no pause and no lease.
- **Fix:** A node prunes before it writes or downloads a checkpoint. A full disk ends the leases and prunes. Paused rounds need no space: their checkpoints are hard links,
  and their aggregates holes. The estimate counts one loaded checkpoint and the model of a pause ([retention](../retention.md)).
- **Test:** `TestCatchUpNeedsTheSpaceOfOneMoreCheckpoint`, `TestPauseNeedsTheSpaceOfOneCheckpoint`, `TestFullDiskEndsTheLeases`, and the disk check of `TestRetentionMatchesTheNaiveModel`.
- **Cost:** The printed size grows by one checkpoint, or two with fragments, and by the aggregates of one checkpoint interval. Each further rollback or skip within the
  recent rounds still needs a checkpoint's space, as a pin does.
