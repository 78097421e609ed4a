# A model with 18,432 tensors blocks the loop for seconds in each round

Status: open

**Found by** a model-run tester.

**Symptom.** A publish and a load of 1.2M parameters in 18,432 tensors blocked the loop for 2.6 s, against an aim of 0.6 s, which is 0.5% of the default period.

**Cause.** Each tensor takes many small calls of PyTorch: in the checks of the module, in five checksums, and in reading and writing its piece. Two searches for a name were quadratic.

**Attempt,** which is kept. Small tensors share the calls of a checksum, a piece keeps its regular indexes, contiguous tensors skip the checks of their strides, and the names have an index.
These are alternating runs on a loaded host:

| | Blocked, in s | CPU time of the round, in s |
|---|---|---|
| Before | 3.88, 3.97, 3.59 | 18.2, 18.2, 18.5 |
| After | 2.01, 1.96, 1.45 | 10.7, 9.8, 9.4 |

**Second attempt,** also kept: [batches of small pieces](../client-small-tensors.md). On a saturated host, the tester's publish and load fell from 2.02 to 2.24 s to between 0.43 and 0.87 s. That meets the aim in only 2 of 10 runs, and the probe adds 0.4 s.

**Test.** `test_round_makes_few_calls_per_tensor` counts 118 calls per tensor, and 241 before. Its case with the aim of 80 is expected to fail.
