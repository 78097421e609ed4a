# A 0.2.0 checkpoint with tied copies founded a run that no lab could join

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** Every `Lab` raised `ModelMismatchError` for the copies of a PReLU slope or a LayerNorm.
- **Cause:** The client did not decode the momenta of checkpoint version 1, so it applied the tolerance of a plain file.
- **Fix:** It decodes them.
- **Test:** `test_momenta_of_version_1_checkpoint_are_decoded` in `python/tests/test_ties.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
