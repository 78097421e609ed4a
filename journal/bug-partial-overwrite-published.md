# An old checkpoint that is copied into one layer can be published

Status: open

**Found by** the known limits.

**Symptom.** The update reverted 99% of that layer's progress, without a warning.

**Cause.** The monitor pooled the samples of all tensors.

**Fix.** Partial. A tensor that returns to the values of the first or one of the last seven loads is found. A checkpoint from the middle of a round,
or from elsewhere, still is not. Counting every large change of one tensor found those too, but dropped the work of loops that normalize columns,
rescale in bf16 or reinitialize dead units, so it was undone. Cost: about 30 more small tensor operations per step.

**Test.** `test_checkpoint_loaded_in_place_is_replaced_by_certified_weights[copy_first_layer]`, `test_rare_changes_of_one_tensor_keep_progress`, and
the expected failure `test_partial_copy_of_local_checkpoint_is_found` in `python/tests/test_invariant.py`.
