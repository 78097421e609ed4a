# One NaN batch spoiled a local buffer for good

Status: fixed

**Found by** the clients.

**Symptom.** With `spectral_norm`, every later update was invalid.

**Cause.** A load restored only the shared tensors.

**Fix.** Each rank keeps a host copy of its other persistent buffers, and a load restores those that are not finite. Cost: that copy.

**Test.** `test_nonfinite_local_buffer_is_restored` in `python/tests/test_divergence.py`.
