# Each round discards the progress that bf16 cannot hold

Status: fixed

**Found by** a model-run tester.

**Symptom.** After 50 accepted rounds at a rate of 2e-5, no LayerNorm weight of the certified model had changed.

**Cause.** The snapshot read the bf16 parameters, and the load overwrote the master weights with them.

**Fix.** Both use the master weights. See [the master weights are the weights](../client-master-weights.md).

**Test.** `test_stack_is_exact`, `test_deepspeed_is_exact` and `test_update_lacks_rounding_error_of_new_master_weights`.

**Cost.** The client's copies of such a model are float32, so twice as large. DeepSpeed's optimizer on NVMe raises.
