# An edit and a weight swap make Lightning's last validation raise

Status: fixed

**Found by** a model-run tester. 0.5.0 did not have it.

**Symptom.** `fit()` raised `ModelMismatchError` at its last validation, if the module edited its weights in `on_train_batch_end`, and a callback before `LabCallback` swapped an average in for the validation.

**Cause.** The edit made `on_validation_start` [repeat the final load](bug-lightning-edit-follows-close.md), whose check found the average.

**Fix.** That load does nothing while the weights are swapped. The next checkpoint or `close()` makes it, and `close()` still raises if they never return. Wrapping Lightning's validation loop would have missed a swap around a checkpoint.

**Test.** `test_callback_that_swaps_weights_for_validation_may_precede_that_of_lab` with `ClampingModule`.

**Cost.** One more checksum of the weights per final load.
