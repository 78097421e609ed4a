# Labs that share a minority language can be excluded

Status: open

**Found by** a model-run tester of training, with the honest matrix.

**Symptom.** Three of ten labs with another language were excluded as `outlier` for many rounds, in 4 of 4 runs.

**Cause.** Such a group pulls against the others as label flippers do early in training.

**Attempts.** Thirteen further runs with ten labs and eight pairs of texts had no such exclusion, but single nodes refused the group. Their statistics lie among those of label flippers:

| Median where a node refuses | Agreement | Growth of the weights, relative to the typical one | Signal | Cosine to the last update |
|---|---|---|---|---|
| Chinese among English | -0.12 | 0.42 | 19 | 0.81 |
| English among Python | -0.14 | 0.49 | 18 | 0.57 |
| Label flips on the built-in model, early, four conditions | -0.10 to -0.12 | 0.16 to 0.43 | 6 to 15 | 0.61 to 0.73 |

Excluding only groups that shrink the weights would pass both languages. It paid every early label flip, at 0.16 nats instead of 0.01, and was not adopted.
`explain` now names `audit.conflict_check = false`, which ends the exclusion.

Three Russian labs among English ones, at 50 steps per round, also lost 3 of their 60 updates as `copy` in rounds 3 to 5. Their cosines were 0.86 to 0.93, and those of their innovations
0.70 to 0.82. Copies with noise of 0.3 have 0.88 and 0.78.

**Test.** `TestMinorityLanguageIsNoOutlier`, which is expected to fail.
