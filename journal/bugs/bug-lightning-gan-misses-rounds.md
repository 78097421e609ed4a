# A Lightning GAN is `missing` in every second round

Status: fixed

**Found by** a model-run tester.

**Symptom.** Its critic stepped in every batch, and its generator in every fifth.

**Cause.** Only the last batch before a counted step counted as training time.

**Fix.** The time of the earlier optimizers' steps adds to it.

**Test.** `test_steps_of_earlier_optimizers_count_as_training`.
