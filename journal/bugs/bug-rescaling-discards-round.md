# Rescaling one tensor counted as an overwrite

Status: fixed

**Found by** the clients.

**Symptom.** A loop that normalized columns, rescaled in bf16 or reinitialized two rows lost the round's steps. No release had this bug.

**Cause.** Any large change of one tensor's sampled values counted.

**Fix.** It counts only if it restores loaded values.

**Test.** `test_rare_changes_of_one_tensor_keep_progress` in `python/tests/test_invariant.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
