# Clamping and an undone swap discarded the round's work

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** A loop clamped after each step, and evaluated averaged weights between two calls of `load_state_dict`. Each evaluation restored the certified weights.
Progress after 101 steps was -0.0002, against 0.074 without the swap.

**Cause.** After a call of `load_state_dict`, any change since the last step counted as an overwrite, including the clamp.

**Fix.** The monitor samples each module before and after the call. If the calls changed values and every module has its earlier ones again, the rules for a change
without `load_state_dict` apply. The tester's run now reaches 0.080. Cost: up to two samples per module and call, one of which waits for a GPU.
[One variant](bug-clamp-and-mixed-swap.md) has its own fix.

**Test.** `test_clamp_and_undone_swap_keep_progress` in `python/tests/test_invariant.py`. `test_repeated_load_of_recent_checkpoint_is_found` covers what must still count.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
