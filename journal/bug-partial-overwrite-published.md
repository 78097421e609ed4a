# An old checkpoint that was copied into one layer was published

Status: fixed

**Found by** the known limits.

**Symptom.** The update reverted 99% of that layer's progress, without a warning.

**Cause.** The monitor pooled the samples of all tensors.

**Fix.** A change that is not widespread is tested per tensor. Values that were pruned, clamped or scaled like their neighbours do not count, so those
edits are still kept. Cost: about 20 more small tensor operations per step, and a loop that reinitializes a trained layer gets the certified weights
back, with a warning.

**Test.** `test_checkpoint_loaded_in_place_is_replaced_by_certified_weights[copy_first_layer]` and `test_rare_changes_of_one_tensor_keep_progress` in
`python/tests/test_invariant.py`.
