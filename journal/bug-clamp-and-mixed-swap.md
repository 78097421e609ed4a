# Clamping and a swap with one `load_state_dict` discard the round's work

Status: open

**Found by** a model-run tester of the clients.

**How it showed.** Tests of [the tester's find](bug-clamp-and-swap-discard-round.md) showed two more sequences that restore the certified weights: clamp, copy in place,
`load_state_dict(backup)`; and `load_state_dict(other)`, copy back in place, clamp.

**Cause.** No hook runs between the clamp and the copy, so the monitor never samples the intermediate values.

**What was tried.** Samples around each call fix the other sequences. The first of these two has the same samples as the load of a checkpoint after a copy in place,
so only a heuristic could accept it. None was built.

**Test.** The expected failures of `test_clamp_and_undone_swap_keep_progress` in `python/tests/test_invariant.py`.
