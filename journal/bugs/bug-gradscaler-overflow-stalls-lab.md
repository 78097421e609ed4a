# With `GradScaler`, one divergence ended a lab's training

Status: fixed

**Found by** the clients.

**Symptom.** The loss stayed NaN and every later round was `missing`. With a fused optimizer the scale collapsed, and every update was rejected.

**Cause.** `GradScaler` does not call the optimizer while gradients overflow, and only its step loaded a model.

**Fix.** The client wraps `GradScaler.step`, because that class has no hooks and an argument would leave existing loops broken. A skipped step
synchronizes like any other. Once the scale is below 2^-16, the certified weights and the earlier scale return.

**Test.** `test_overflow_at_every_scale_restores_weights_and_scale` in `python/tests/test_divergence.py`.
