# One NaN batch cost every later round if the momentum was sparse

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With `nn.Embedding(sparse=True)` and `SGD(momentum=0.9)`, every update after one NaN batch got `invalid_update`.
- **Cause:** `is_finite` was true for every sparse tensor, so the momentum was never reset.
- **Fix:** It checks the values of a sparse COO tensor.
- **Test:** `test_nonfinite_sparse_momentum_is_reset` in `python/tests/test_divergence.py`.
