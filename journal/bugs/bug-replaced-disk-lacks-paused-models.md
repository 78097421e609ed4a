# A disk that was replaced during a pause lacked the models before it

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** After 90 paused rounds the node answered 410 for eight models that its peers kept. Replacing every disk in turn would have lost them.
- **Cause:** Retention kept two windows of models during a pause, and the backfill fetched one.
- **Fix:** The backfill fetches both, the one before the pause first. It links the paused checkpoints to one file instead of downloading each.
- **Test:** `TestReplacedDiskGetsTheModelsFromBeforeThePause`, `TestRetentionMatchesTheNaiveModel`.
- **Cost:** Up to 12 more cycles of aggregates to download, within the backfill's budget.
