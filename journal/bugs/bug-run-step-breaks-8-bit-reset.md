# After `run_step`, a reset corrupts an 8-bit optimizer

Status: fixed

**Found by** a model-run tester.

**Symptom.** bitsandbytes then took steps 3.3 times as large, and torchao raised.

**Cause.** Any `run_step` counted as a CUDA graph, whose state is zeroed in place. That included the quantization tables.

**Fix.** Only a `run_step` that changes the weights without a hook counts as a graph. Zeroing keeps the tables, and reaches the tensors inside a subclass.

**Test.** `test_only_step_without_hooks_that_changes_weights_keeps_addresses` and `test_reset_in_graph_keeps_quantization_table`.

**Cost.** Such a step waits for the GPU until one has changed the weights.
