# A frozen buffer that training changed was reset without a warning

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With `include_frozen=True`, training moved the mean of a large codebook to 0.998. After `close()` it was 0, and nothing was logged.
- **Cause:** The warning covered only the buffers that rounds do not load.
- **Fix:** The first update also compares the frozen buffers with their certified values.
- **Test:** `test_changed_frozen_buffer_is_reported` in `python/tests/test_invariant.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
