# A wrong tie of nearly equal tensors only warns

Status: fixed

**Found by** a model-run review of the fix for [tied copies in a checkpoint](bug-tied-checkpoint-unjoinable.md).

**How it showed.** A module tied two network tensors that differed by a tenth of their norm. `Lab` logged a warning instead of raising `ModelMismatchError`.
This is a regression: dfec6be raised for any difference.

**Cause.** The tolerance for diverged copies, half of the centered norm, applied to every run.

**Earlier attempts.** Partial. That tolerance applies only if a checkpoint founded the run, and the two tensors' outer momenta differ by at most 0.7 of the larger norm.
[A later fix](bug-true-tie-refused.md) removed the limit for those, and for tensors of under 64 elements.
Any other pair may differ by 5%, because a plain export of an earlier run has diverged copies too, and nothing distinguishes it from a model with two similar tensors.
Cost: a `Lab` whose copies differ by more than 5% downloads the checkpoint of round 0 once.

**Measurement.** Four labs on real nodes trained a small language model with seven tied pairs of 25 to 6,400 values, once per row. In the last row the pairs started equal, but were not tied.
The distance of copies grows with the rounds and overlaps that of untied tensors, so a lower tolerance alone would refuse valid runs. Longer runs were not measured.

| Steps of the labs | Bits | Stripes | Rounds | Distance of the weights, in centered norms | Distance of the momenta |
|---|---|---|---|---|---|
| 5 each | 3 | 7 | 300 | Up to 0.02 | Not measured |
| 2, 4, 8, 16 | 3 | 7 | 300 | Up to 0.12 | Not measured |
| 2, 4, 8, 16 | 3 | 64 | 2,000 | Up to 0.29; the embedding 0.06 | Up to 0.37 |
| 2, 4, 8, 16 | 1 | 64 | 2,000 | Up to 0.37; the embedding 0.08 | Up to 0.50 |
| 2, 4, 8, 16; untied | 3 | 64 | 100 | 0.17 to 3.9 | 0.58 to 1.42; 26 of 28 above 0.7 |

**Fix.** Ties are declared, by the genesis file or by `ties`. No distance is compared. See [declared tensors](../declared-tensors.md).

**Test.** `test_copies_in_genesis_file_are_tied_only_by_declaration` in `python/tests/test_ties.py`.
