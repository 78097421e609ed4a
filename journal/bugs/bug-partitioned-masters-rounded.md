# Master weights on a rank above 0 are rounded at each load

Status: fixed

**Found by** a model-run tester.

**Symptom.** With bf16 and `ZeroRedundancyOptimizer`, rank 0's tensor moved by 0.01586 in 8 rounds and rank 1's by 0, without a warning.

**Cause.** The lowest rank owned each replicated tensor. It lacked the master weights, published the bf16 values, and broadcast them over the other rank's master weights.

**Fix.** The owner of a 16-bit tensor is the lowest rank that has a copy of it, or whose innermost optimizer steps it. The second condition covers master weights that only the first step creates.

**Test.** `test_stack_is_exact` with `zero-redundancy`.

**Cost.** Ranks above 0 own such tensors, so rank 0 cannot publish them alone after SIGTERM if one of those ranks has exited.
