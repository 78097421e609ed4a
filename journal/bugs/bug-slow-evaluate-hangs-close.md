# `close()` never returns if `evaluate` outlasts a round

Status: fixed

**Found by** a model-run tester.

**Symptom.** With a period of 4 s and an evaluation of 5 s, `close()` had evaluated 12 models after 60 s. Before that the lab never published.

**Cause.** It entered a newer round before it checked any deadline, and each load evaluated again.

**Fix.** `close()` enters a round only for its steps or to confirm the model, and `close_timeout` covers all rounds together. After a load that has used up its round, evaluations are skipped until the lab has published.

**Test.** `test_evaluation_that_outlasts_round_blocks_neither_updates_nor_close`.
