# Clamping and a swap with one `load_state_dict` discard the round's work

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** Tests of [the tester's find](bug-clamp-and-swap-discard-round.md) showed two more sequences that restore the certified weights: clamp, copy in place,
`load_state_dict(backup)`; and `load_state_dict(other)`, copy back in place, clamp.

**Cause.** No hook runs between the clamp and the copy, so the monitor never samples the intermediate values.

**Fix.** A swap also counts as undone if the calls changed more sampled values than now differ from the last step, and those that differ are only clamped or pruned.
A checkpoint of an earlier step differs in other values, and still counts. Limit: an edit of all values, such as normalizing every tensor, must still use
`load_state_dict` for both directions or for neither.

**Test.** `test_clamp_and_undone_swap_keep_progress` in `python/tests/test_invariant.py`. `test_mixed_swap_that_ends_with_earlier_step_is_found` covers what must still count.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
