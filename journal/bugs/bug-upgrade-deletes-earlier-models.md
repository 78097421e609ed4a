# An upgrade deleted the models of the earlier release

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** A network trained 27 rounds with 0.4.0 and took the documented upgrade. After 72 paused rounds every node listed only round 0, and no rollback was possible.
  Any later pause did the same.
- **Cause:** `listPauses` took every config of an earlier protocol version for a pause, also those under which the earlier release had trained.
- **Fix:** Of such a config, only the last rounds that have left the model unchanged are a pause, and only if the upgrade follows them without a voted pause
  ([retention](../retention.md)).
- **Test:** `TestUpgradeKeepsTheModelsOfTheEarlierRelease`, `TestRetentionMatchesTheNaiveModel`.
- **Cost:** After an upgrade without a pause, each pruning reads about log2(rounds) certificates. While one of them is damaged, the node prunes nothing.
