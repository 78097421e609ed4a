# A wrong tie of nearly equal tensors only warns

Status: open

**Found by** a model-run review of the fix for [tied copies in a checkpoint](bug-tied-checkpoint-unjoinable.md).

**How it showed.** A module tied two network tensors that differed by a tenth of their norm. `Lab` logged a warning instead of raising `ModelMismatchError`.
This is a regression: dfec6be raised for any difference.

**Cause.** The tolerance for diverged copies, half of the centered norm, applied to every run.

**Fix.** Partial. That tolerance applies only if model 0 has outer momentum, which shows that a checkpoint founded the run. Any other run tolerates 5%, because
a plain export of an earlier run has diverged copies too, and nothing distinguishes it from a model with two similar tensors.
Cost: a `Lab` whose copies differ by more than 5% downloads the checkpoint of round 0 once.

**Test.** `test_tie_of_similar_tensors_is_refused`, of which one case is an expected failure, and `test_tie_of_similar_tensors_in_checkpoint_is_accepted` in `python/tests/test_ties.py`.
`test_tie_of_different_tensors_in_checkpoint_is_refused` is expected to fail with a difference of 30%. The measured copies differed by about 2%.
