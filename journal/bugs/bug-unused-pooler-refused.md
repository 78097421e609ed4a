# An adapter on an encoder with an unused random pooler was refused

Status: fixed

- **Found by:** a model-run review of the clients' fixes.
- **How it showed:** `Lab` raised `ModelMismatchError` for a loop that used only `last_hidden_state`.
- **Cause:** The fix for [random base tensors](bug-adapter-random-base-tensor.md) did not check whether the tensor is used.
- **Fix:** `Lab` warns of a random pooler, unless the model's head uses it. It adds a zero scalar to the pooler's output. If that gets a gradient, the step raises and is not published.
- **Cost and limits:** A use without gradients, as in an evaluation, gets only the warning. Any other random frozen parameter is still refused, even if it is unused.
- **Test:** `test_random_pooler_is_refused_only_if_loss_depends_on_it` in `python/tests/test_directories.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
