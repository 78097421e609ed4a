# Honest bfloat16 labs certified a negative running variance

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** Every lab's variance of a constant feature was at least +2.3e-5, but the certified one was -0.0038. In evaluation mode the export returned only NaN.

**Cause.** The client sent `round(base) - value`, and the node subtracted that from the float32 base. The result held the rounding error of the old value.

**Fix.** The client keeps the base of an averaged tensor in float32, and sends `base - value` for each changed element and zero for the others. The tester's run now
exports 2.3e-5. Cost: 2 more bytes of host memory per averaged element in half precision.

**Test.** `test_averaged_tensor_takes_half_precision_values_of_labs` in `python/tests/test_models.py`.
