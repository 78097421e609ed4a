# Labs that share a minority language can be excluded

Status: fixed

**Fixed by** the [exact audit](../reputation.md#the-audit), which has no such check. `TestUnusualHonestLabsAreAcceptedAndPaid` replaces the tests below, and the rest of this entry describes the earlier audit.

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

The case `minority_language` with 10 labs, the seed 514, `--autocast` and only the tuning texts `1-python.txt` and `3-english.txt` shows the bug: 15 of 400 updates are lost.

A later attempt compared block norms, because label flippers read the majority's inputs and another language does not. The distance of two samples is the standard deviation of the
logarithms of their blocks' scale ratios. The table gives the group's median distance to the majority, as a multiple of the majority's own, wherever a node found a conflict:

| Group | Nodes and rounds | Lowest | Median | Highest |
|---|---|---|---|---|
| Chinese among English | 4 | 1.99 | 3.33 | 4.31 |
| English among Python | 16 | 0.90 | 1.34 | 1.88 |
| Label flips on the built-in model, 20 labs, early, IID and not | 51 | 0.82 | 1.01 to 1.03 | 1.08 |

With no conflict above 1.2, the run above lost no update, and ended at a loss of 2.110 instead of 2.259. Single nodes still refused the group 39 times. Early label flips by 24 small labs were
paid as before (50% and 31%, 30 rounds, seed 503). **It was not adopted:** on four new seeds, three runs still lost 12 to 24 updates.

**Partial fix.** The difference lies in very few blocks, presumably the rows of tokens that one language lacks, and a standard deviation dilutes it. The largest ratio of the two sides' median scales in one block
was 2.4 to 1,012 for languages, and above 19 in nine of ten samples. For label flippers it was at most 2.1 in 35 of 36 samples. So a group with a ratio above 8 is in no conflict.

| Updates lost of 400; final loss | Before, seed 711 | After, seed 721, which chose no bound |
|---|---|---|
| English among Python | 12; 2.275 | 0; 2.095 |
| German among C | 54; 2.670 | 0; 2.141 |
| English among Go | 39; 2.402 | 0; 2.240 |
| English among German | 48; 2.556 | 0; 2.263 |

The run of seed 514 lost none on ten real nodes. Label flips on the built-in model cost up to 0.035 nats, where 0.037 was documented.

**Cost.** Label flips on the GPT, which change its inputs too, are paid in 88 to 100% of the rounds instead of 37 to 100%. They still cost no loss.
Flippers that scale a few blocks evade the check. With a large vocabulary, rare tokens presumably exempt most groups.

**What remains.** A group without such a block in most nodes' samples, and the refusals as `copy` below.

Three Russian labs among English ones, at 50 steps per round, also lost 3 of their 60 updates as `copy` in rounds 3 to 5. Their cosines were 0.86 to 0.93, and those of their innovations
0.70 to 0.82. Copies with noise of 0.3 have 0.88 and 0.78.

**Tests.** `TestGroupWithOtherTokensIsNoOutlier` fails without the fix. `TestMinorityLanguageIsNoOutlier`, whose labs all train the same blocks, is still expected to fail.
