# After a NaN step, carried work is rounded to bf16

Status: fixed

**Found by** a model-run tester's check of the step accounting, as a lead, and by its rerun.

**Symptom.** A bf16 lab whose optimizer creates its master weights in the first step published marks that were off by up to 22% of a step.

**Cause.** A NaN step clears the optimizer's state, and with it the master weights. The backup of the rounds that did not move the model was then written only to the bf16 parameters. The next update added back the rounding error of the base, but not that of the backup.

**Fix.** Such a piece records the backup as the start of its training, and the update adds that rounding error. The check then passes with both seeds that had failed.

**Test.** `test_backup_keeps_digits_of_master_weights_that_nan_has_cleared`.

**Cost.** The backup's file stays until the next load that writes its fragment.
