# With `zero_hpz_partition_size`, `evaluate` sees the lab's own weights

Status: fixed

**Found by** a model-run tester.

**Symptom.** It reported a loss of 3.65 for a certified model whose loss was 4.84.

**Cause.** DeepSpeed gathers a parameter from its secondary partition while that exists, and a load wrote only the primary one.

**Fix.** Each write drops the secondary partitions, also those of frozen parameters.

**Test.** `test_deepspeed_is_exact`, which needs the optional libraries.
