# Normalizing all weights counted as an overwrite

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A loop that rescaled every matrix to unit rows after each step lost its overlapped steps in most rounds. A model of embeddings with `max_norm` lost up to 64 of 200 steps once.
- **Cause:** The outer step leaves the model unnormalized, so the first normalization after a load is large and changes all trained values. With `max_norm`, no step had changed the sampled rows yet, so any change covered all of them.
- **Fix:** Such a change does not count if it changes no sign, and either scales most values like their neighbours or covers about as many values as the loop changes regularly.
- **Limit:** A change before the first step still costs that step.
- **Test:** `test_normalization_after_load_keeps_progress` and `test_embedding_with_max_norm_keeps_progress` in `python/tests/test_invariant.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
