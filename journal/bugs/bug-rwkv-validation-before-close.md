# After a validation before `close()`, RWKV computes wrong logits

Status: fixed

**Found by** the clients.

**Symptom.** The closed model's logits differed from the certified model's by 0.7, with `has_certified_weights` true.

**Cause.** RWKV divides weights in an evaluation and sets a flag, and only its next training pass undoes that. `close()` publishes the divided
weights, and loads the certified ones with the flag set.

**Fix.** The client calls the module's own method for that before the first load, before each step, in `close()`, and before a callback restores the certified weights.
Of the models in Transformers, only RWKV has it.

**Test.** `test_own_evaluation_before_close_leaves_certified_function` and
`test_own_evaluation_changes_neither_update_nor_weights` in `python/tests/test_evaluation.py`.
