# With `evaluate`, RWKV's weights doubled in every round

Status: fixed

**Found by** the clients.

**Symptom.** The norm of a weight in the certified model grew a hundredfold in six rounds, with every update accepted.

**Cause.** RWKV divides weights in an evaluation, sets a flag, and multiplies them at the next training pass. The client restored the weights but not
the flag.

**Fix.** If an evaluation has changed the weights, the modules' boolean attributes are restored with them. If it has also changed local parameters,
which the client cannot restore, it raises `UnsupportedError`.

**Test.** `test_evaluation_that_rescales_weights_does_not_change_training` in `python/tests/test_evaluation.py`.
