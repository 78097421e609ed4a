# A load permutes the rows of a packed tensor-parallel weight

Status: fixed

**Found by** a model-run tester.

**Symptom.** With `packed_colwise`, `Lab()` raised the loss of the founding model from 0.26 to 0.45.

**Cause.** A rank's shard is then several blocks, and `locate_shard` reported one block of the same size.

**Fix.** `Lab()` splits the indexes of a strided dimension as the placements do, and raises unless the result is that block. FSDP2 over tensor parallelism passes.

**Test.** `test_every_layout_loads_and_publishes_exact_values`.

**Cost.** This layout is refused, not supported.
