# Lightning's `fit()` ends with uncertified weights after an edit in `on_train_batch_end`

Status: fixed

**Found by** a model-run tester, on real processes. 0.5.0 did not have it.

**Symptom.** 324 elements of the final model differed from the certified one, by up to 0.043, without a warning.

**Cause.** The [fix of the last checkpoint](bug-lightning-checkpoint-not-certified.md) closed the `Lab` in the callback's `on_train_batch_end`, which precedes the module's. A closed `Lab` still permits edits.

**Fix.** After the last batch, the callback loads the final weights only when a validation or a checkpoint needs them, and stays attached until `on_train_end`. A later close is not enough, because the module's `on_train_epoch_end` follows the validation. So the next checkpoint and `close()` repeat the load.

**Test.** `test_edit_after_last_batch_of_lightning_leaves_certified_weights` and `test_step_after_last_load_is_dropped_and_reported`.

**Cost.** At least one more load at the end. A step that follows the last validation or checkpoint is dropped with a warning; 0.5.0 published it.

**A regression.** A callback that swaps in a weight average before `LabCallback.on_validation_start` made that load raise, and lost the last round. So the first load is again at the end of the last batch, and is repeated only after an edit.
A step in the module's `on_train_batch_end` after the last batch is dropped with a warning. `test_callback_that_swaps_weights_for_validation_may_precede_that_of_lab` covers the swap.
