# The backfill stopped when the checkpoint budget was full

Status: fixed

- **Found by:** a model-run tester of the operator's tools.
- **How it showed:** A full node never fetched the checkpoints that retention prefers to those that it stored.
- **Cause:** `listMissingFiles` counted every stored checkpoint against the budget, also those within `model_rounds`.
- **Fix:** Only the stored older checkpoints that retention prefers to a candidate count. The node prunes after each download.
- **Test:** `TestBackfillReplacesCheckpointsWithinTheBudget`.
- **Cost:** The disk holds one checkpoint over the budget between the download and the pruning.
