# The compiler removed the check of a random pooler after a frozen encoder

Status: fixed

- **Found by:** a model-run tester of the client fixes.
- **How it showed:** With `torch.compile` and LoRA only on `pooler.dense`, a loss on a random pooler was published. This was a regression of [an earlier fix](bug-pooler-guard-bypassed.md).
- **Cause:** The result of the operator that sets the flag was only the gradient of a tensor that needed none, so dead code elimination removed the operator.
- **Fix:** The gradient of the probe's leaf also depends on that result. It costs one sum per backward pass through a random pooler.
- **Test:** `test_compiled_random_pooler_is_checked_after_frozen_encoder` in `python/tests/test_directories.py`. The case was also run once with `inductor`, and once with PyTorch 2.5.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
