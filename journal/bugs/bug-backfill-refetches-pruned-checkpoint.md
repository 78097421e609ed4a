# The backfill downloaded a checkpoint, pruned it, and downloaded it again

Status: fixed

- **Found by:** a model-run tester of recovery and retention. It was a regression of [an earlier fix](bug-backfill-stops-at-full-budget.md), and no release had it.
- **How it showed:** With `model_rounds = 10`, `checkpoint_gigabytes = 0` and a rollback in round 9, a full node stored checkpoint 8 up to 13 times.
- **Cause:** `listMissingFiles` took checkpoint 8 for the base of the recent models, and `pruneFiles` took the rollback's checkpoint 9.
- **Fix:** `listMissingFiles` also treats every checkpoint before the result of `findRecentBase` as old.
- **Test:** `TestBackfillOmitsACheckpointThatARollbackSupersedes` fails without the fix. Real processes stored checkpoint 8 ten times before the fix, and once after it (one run each).
- **Cost:** None.
