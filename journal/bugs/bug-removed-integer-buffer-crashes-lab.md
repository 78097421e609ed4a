# Removing a frozen integer or boolean buffer crashed the trainer

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** In a run founded with `include_frozen`, `optimizer.step()` raised `AttributeError` after the loop set a boolean mask to `None`.
- **Cause:** A regression from comparing these constants at every update, which assumed that the module still has them.
- **Fix:** A constant that is `None` or deleted counts as changed, so `Lab` warns once.
- **Cost and limits:** The warning calls a buffer a parameter if `del` removed it.
- **Test:** `test_removed_boolean_buffer_logs_warning` in `python/tests/test_invariant.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
