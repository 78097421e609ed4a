# `Lab` refuses a correct tie in a run that continues another

Status: fixed

**Found by** a model-run tester of the clients, as a lead.

**How it showed.** Four real nodes with 64 stripes ran about 1,200 rounds at 1 bit, and as many at 3 bits. Pairs of tensors got equal synthetic updates, whose size differed eightfold between labs.
The table has the share of pairs and rounds that `check_ties` would refuse in a run that this round founds, at 1 bit. The shares at 3 bits were no higher.

| Elements | Largest distance, in centered norms | Largest distance of the momenta | Refused from a checkpoint | Refused from a plain export |
|---|---|---|---|---|
| 1 | Infinite | 2.00 | 92% | 100% |
| 2 | 15.8 | 1.87 | 9% | 89% |
| 4 | 3.6 | 1.39 | 4% | 92% |
| 8 | 0.47 | 0.66 | 0 | 90% |
| 16 to 4,096 | 0.34 | 0.43 | 0 | 86% to 96% |

With the default number of stripes for that small model, only scalars differed by over 5%.

**Cause.** Each stripe has its own clipping and gain, so copies drift without a bound. The [limits](bug-similar-tensors-tied.md) were statistical, and a small tensor has too few values for them.

**Earlier attempts.** For checkpoints. Tensors with similar nonzero momenta, or with under 64 elements, may differ by any distance, with the warning. None of the measured checkpoints is then refused.
Cost: a wrong tie of such tensors only warns.

**Open.** A plain export has no momentum, and nothing in the genesis file tells it from a model with two similar tensors, whose tie must be refused.
The error names the remedies: found the run from a checkpoint, or from the file that `save_model` writes after `load_model`. The `--template` export of tied embeddings has equal copies.

**Fix.** An export records its aliases, and `ties` declares the copies of an older file at any distance. See [declared tensors](../declared-tensors.md).

**Test.** Both tests in `python/tests/test_ties.py`.
