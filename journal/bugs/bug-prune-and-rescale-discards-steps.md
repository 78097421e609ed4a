# Pruning together with a normalization counted as an overwrite

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A loop pruned and rescaled each matrix every 70 steps. Each time the certified weights returned, so 20 of 1,000 steps were published.
- **Cause:** The [exemption for normalizations](bug-normalization-discards-steps.md) required equal signs, which a value that becomes zero does not have.
- **Fix:** Values may become zero, unless all do.
- **Test:** `test_pruning_with_rescaling_is_overwrite_only_if_no_value_remains` in `python/tests/test_invariant.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
