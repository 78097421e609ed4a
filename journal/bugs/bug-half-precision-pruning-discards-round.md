# In bf16, pruning counted as an overwrite

Status: fixed

**Found by** the clients.

**Symptom.** Pruning half of the weights restored the certified model, and dropped the round's steps.

**Cause.** A change was widespread if it covered as many values as a step. In bf16 most of a small step rounds away.

**Fix.** It must cover nearly all trained values, or replace those of one tensor, where zeros and clamped values do not count.

**Test.** `test_pruning_and_clamping_in_half_precision_keep_progress` in `python/tests/test_invariant.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
