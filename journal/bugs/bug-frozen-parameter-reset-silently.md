# A frozen parameter that the loop changed was reset without a warning

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With `include_frozen=True`, a moving average in a parameter had its initial value after `close()`, and nothing was logged.
- **Cause:** The [warning](bug-frozen-buffer-reset-silently.md) covered only buffers.
- **Fix:** The first update compares all frozen tensors with their certified values.
- **Cost and limits:** A change that begins after the first update needed [another fix](bug-pruning-mask-reset-silently.md).
- **Test:** `test_changed_frozen_parameter_is_reported` in `python/tests/test_invariant.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
