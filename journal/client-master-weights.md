# The master weights are the weights

## Problem

The client read and wrote a bf16 model's parameters, and then copied them to the float32 master weights. A tester measured what that
discards: with a clamp after each step the loss fell by 0.07 instead of 0.62, and without one no LayerNorm weight ever changed. The
tests had not shown it, because they compared the final parameters with the rounded model, at learning rates far above the rounding error.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Keep `master - parameter` locally at each load | The remainder reaches the model only once it crosses a rounding boundary at one lab, and a restart loses it. The update then has a whole unit of bf16 |
| Gather ZeRO's partitions on rank 0 at each snapshot | It is a collective operation at the moment of SIGTERM, and rank 0 keeps copies of the whole model |
| DeepSpeed's `safe_get_full_fp32_param` and its setter | The same gather. In 0.20.4 the setter also fails for a ZeRO 3 tensor with a padded last shard |
| **Read and write each rank's own master weights** | |

## Design

- A 16-bit tensor that may have master weights has float32 copies. One function writes a piece to the parameter and to every copy of the optimizer.
- In ZeRO 1 and 2 a partition is a shard. Its owner is the rank with the master weights, and all other ranks are its replicas, so the existing broadcast updates their parameters.
- An optimizer may create its master weights in its first step, from the rounded parameter. The base minus those would contain the rounding error, which at a small rate exceeds the round's progress.
  A first plan added that error to the new master weights, which needs a collective load in the middle of a round. Instead, such a piece is marked at its load, and its snapshot adds the error.
  The same mark covers an optimizer that never creates any, and a state that was reset.
- `master_weights` also declares copies that are other iterates, as in schedule-free optimizers. An element counts as a master weight only within one rounding of its parameter.

## Result

`test_exact_updates.py` compares four updates in three fragments, bit for bit, with the same steps without a `Lab`, and each `evaluate` with the certified model.
It covers float32 and bf16 in a plain loop, `Trainer`, Lightning, Accelerate, PEFT, DDP, FSDP2, pipeline stages, and DeepSpeed's stages 0 to 3. It lacks torchtitan, whose shards are float32.

## Cost

Per parameter, the snapshot takes 4/F bytes instead of 2/F, the files twice as much, and a load broadcasts twice the bytes to replicas. That also holds for a
bf16 model with an 8-bit optimizer, since nothing shows before its first step that it has no master weights. Under ZeRO 1 and 2 the ranks now divide these copies, and so all must take part in a publish.

DeepSpeed's optimizer on NVMe raises. Its interface swaps a whole group in and out for each tensor, and it was not tested.
