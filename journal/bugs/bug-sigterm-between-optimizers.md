# With two optimizers, SIGTERM publishes half of an iteration

Status: fixed

**Found by** a model-run tester.

**Symptom.** An update declared 3 steps, and had 4 in the first optimizer's tensors.

**Cause.** The weight lock was free between the optimizers' steps.

**Fix.** The loop keeps it until the step that counts. Each optimizer still has its barrier, so that shards agree if a rank raises in between.

**Test.** `test_update_has_steps_of_all_optimizers` in `test_termination_snapshots.py`.

**Cost.** If the last optimizer does not step, the publication and the program's handler wait for 5 s. Then, or after an exception between the steps, the weights are published as they are.
