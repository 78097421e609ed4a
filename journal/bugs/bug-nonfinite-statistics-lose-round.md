# A skipped batch that makes batch-norm statistics NaN costs the round

Status: fixed

**Found by** a model-run tester.

**Symptom.** The parameters stayed finite, and the node refused the update.

**Cause.** Only trained tensors were checked.

**Fix.** Before a snapshot or a load, an averaged tensor that is not finite returns to its certified values.

**Test.** `test_nonfinite_statistics_cost_no_step`.
