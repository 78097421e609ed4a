# A DeepSpeed pipeline with tied tensors and ZeRO 1 is refused

Status: fixed

**Found by** a model-run tester.

**Symptom.** With 2 stages of 2 replicas, `Lab()` said that the ranks hold 4096 of a tensor's 2048 elements. No release had this bug.

**Cause.** Each stage partitions the tied tensor's master weights at other bounds, and the client added up both stages' partitions.

**Fix.** The tensor is cut at the bounds of all partitions. The lowest rank with a part's master weights owns it, and a load writes those of every stage. The replica check now includes tensors whose master weights are partitioned, because overlapping partitions no longer raise.

**Test.** `test_deepspeed_stages_partition_tied_tensor_differently`.

**Cost.** None.
