# No lab could join a run founded by a checkpoint with tied copies

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** A `state_dict` with tied weights founded a run, and its checkpoint of round 2 founded another. All 7 trainers raised `ModelMismatchError`.

**Cause.** The network advances the copies independently, but `check_ties` required equal copies in model 0.

**Fix.** The copies may differ by half of the tensor's centered norm, or 1% of its norm, with a warning. Independent tensors differ by 1.41 centered norms. In one run
of 7 labs, the copies of an embedding of 256 × 196 differed by 0.015 after 41 rounds, and by about 0.02 from round 101 to 506. The margin is for fewer labs and bits,
which were not measured. Cost: [a wrong tie of two nearly equal tensors](bug-similar-tensors-tied.md) can only warn.

**Test.** `test_tie_of_copies_with_compression_error_is_accepted` in `python/tests/test_invariant.py`. `test_tie_of_independent_tensors_with_common_mean_is_refused`
in `python/tests/test_weights.py` covers what must still raise.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
