# One NaN batch resets a local buffer, or leaves a frozen local parameter NaN

Status: fixed

**Found by** a model-run tester.

**Symptom.** The buffer returned to its value from before `Lab()`. With the parameter, the lab was `missing` in every later round.

**Cause.** Buffers were copied once, and frozen parameters never.

**Fix.** Each load copies both. A frozen parameter of over 2^18 values is copied only once a round has changed it, so a teacher takes no memory.

**Test.** `test_untrained_local_tensor_returns_to_last_load`.

**Cost.** Such a large parameter cannot be restored in its first round of changes.
