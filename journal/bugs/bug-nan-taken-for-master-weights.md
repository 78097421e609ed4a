# A NaN batch after a NaN round raised a false `UnsupportedError`

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With the Adafactor of Transformers, the first step after the load raised that the optimizer had replaced the certified weights, which ended training.
- **Cause:** The sample has zero for NaN, so that step seemed to return to the values from before the load.
- **Fix:** The check ignores values whose sample is zero after the step.
- **Test:** `test_nan_step_after_nan_round_does_not_count_as_undone_load` in `python/tests/test_divergence.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
