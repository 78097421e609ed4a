# `edit_weights()` rounds away the steps of all master weights

Status: fixed

**Found by** a model-run tester.

**Symptom.** A bf16 model with float32 master weights clamped one bias after each step. Its update had 0.34 of its norm, and the certified loss fell by 0.068 instead of 0.621.

**Cause.** The end of the block copied every parameter to its master weights.

**Fix.** An edit copies only the elements that it has changed. See [the master weights are the weights](../client-master-weights.md). The same mistake replaced a declared schedule-free average.

**Test.** `test_edit_changes_only_its_elements_of_master_weights`, `test_edit_keeps_other_elements_of_declared_average`, and the clamp in `test_exact_updates.py`.

**Cost.** A block clones the parameters whose declared copy is not their unrounded value.
