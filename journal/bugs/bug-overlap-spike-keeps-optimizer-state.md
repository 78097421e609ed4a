# A loss spike during the overlap left the optimizer's state

Status: fixed

**Found by** the clients.

**Symptom.** The later updates were rejected, as before the state was reset after a spike.

**Cause.** The growth was measured at the load before the refused round, and then forgotten.

**Fix.** Growth in the preceding round counts too.

**Test.** `test_spike_before_last_load_counts_for_refusal` in `python/tests/test_divergence.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
