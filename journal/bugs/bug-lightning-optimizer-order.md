# Lightning crashed if its optimizers were not listed in the order of their steps

Status: fixed

**Found by** a model-run tester of the clients.

**Symptom.** A GAN failed at the first load, with a variable that an in-place operation had modified.

**Cause.** The load followed the step of the last listed optimizer, in the middle of `training_step`.

**Fix.** The callback synchronizes at the end of a batch until all optimizers have stepped in one, and then uses that order. It also does so after a batch
without a step of the last one, and never at the step of another.

**Test.** `test_lightning_loads_after_last_step_of_batch_in_any_order` and `test_lightning_loads_after_batch_if_last_optimizer_is_idle` in `python/tests/test_frameworks.py`.
