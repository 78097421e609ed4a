# An old checkpoint that is copied into one layer can be published

Status: fixed

**Found by** the known limits.

**Symptom.** The update reverted 99% of that layer's progress, without a warning.

**Cause.** The monitor pooled the samples of all tensors.

**Earlier attempts.** Partial. A tensor that returns to the values of the first or one of the last seven loads is found. So is one that returns to those of an earlier step, by a
checksum of its sample: of the last 65,536 steps, or 4 million divided by the number of tensors if that is less. Values that this `Lab` has never held, as from another
process, are found if they remove over half of the tensor's distance from one of those loads and change a sign, which rescaling does not. Other foreign values still are not. To the client they look like a layer that the loop reinitializes. Counting every large change of one tensor found those too, but dropped the work of
loops that normalize columns, rescale in bf16 or reinitialize dead units, so it was undone. Cost: about 40 more small tensor operations per step, and up to 16 MiB on the model's device.

**Fix.** The weights may change only in a step or in `lab.edit_weights()`. A checksum of every trained tensor finds any other change, which raises. See [declared tensors](../declared-tensors.md).

**Test.** `test_change_outside_step_raises_unless_declared` in `python/tests/test_invariant.py`.
