# A trainer that starts on a diverged model never loads the rollback

Status: fixed

**Found by** a model-run tester.

**Symptom.** Its loop skipped every step for a loss that was not finite, and 0 of 8 rounds after the rollback moved the model.

**Cause.** Forward passes counted as skipped steps only beyond a limit that the first step set.

**Fix.** The limit starts at 8 passes. Before the first step, they count once a whole period has passed.

**Test.** `test_job_whose_first_loss_is_not_finite_loads_next_model`.

**Cost.** A first step that builds one graph from over 8 passes for over a period can get a load in between.
