# After a validation before `close()`, RWKV computes wrong logits

Status: open

**Found by** the clients.

**Symptom.** The closed model's logits differed from the certified model's by 0.7, with `has_certified_weights` true.

**Cause.** RWKV divides weights in an evaluation and sets a flag, and only its next training pass undoes that. `close()` publishes the divided
weights, and loads the certified ones with the flag set.

**Fix.** None was built. The client has no copy of the weights from before a loop's own evaluation, and cannot run the model's training pass. An
evaluation through `evaluate` is safe.

**Test.** The expected failure `test_own_evaluation_before_close_leaves_certified_function` in `python/tests/test_evaluation.py`.
