# The client's copies of a model in fragments

## Problem

Rank 0 held the base and the snapshot of the whole model, 8 bytes per float32 parameter beside the probe's 2, and every transfer between it and the
other ranks blocked the loop. The target was 6 bytes divided among the ranks, and a loop that a round blocks for at most 1% of its period.

## Where the base is

The snapshot and the probe take all 6 bytes of an unsplit float32 model, so the base and the download cannot be in memory.

| Option | Result |
|---|---|
| No copy: stream the base from the node during the upload, and turn the snapshot into `new base - snapshot` during the download | Not built. A third transfer per round. A restore after NaN, `evaluate` and `close()` would need the node, although `close()` promises certified weights when that is down. A cut download leaves a half-converted snapshot |
| Each rank reads its rows from the node with `Range` | Not built. Only rank 0 has the token, and a node's API listens on loopback by default |
| An immutable temporary file per fragment, version and rank, which rank 0 fills through Gloo in the background | Chosen. It costs 4 + 4/F bytes of disk per parameter, where a large download already took 4 |

Immutable files deleted the overwrite of the base in place with its lock, the action that kept `close()` from it, the size threshold, and the separate
backup class. The backup and the weights that wait during `evaluate` are such files too. The page cache is not counted: the kernel can reclaim it, except on `tmpfs`.

Replicas are not divided further. Rank 0 of a DDP job can then still publish alone after an exception.

## Pieces

A fragment is rows of the network's tensors, and a rank has boxes of the module's, which Transformers may have joined or transposed. A piece is the
intersection of one block of rows with one shard. Ranges, column shards and transposes are slices or strides. Anything else computes its indexes at each use, because keeping them takes 16 bytes per element.

A load computes a piece before it writes it, and counts the finished ones, so a signal handler's exception [no longer costs steps](bugs/bug-interrupted-load-drops-steps.md).
Only the loaded pieces reach the master weights. Copying all would round the others F times per update.

Allocating each block's temporaries with `torch.empty` looked free. At 128M parameters it fragmented the heap to 7.28 bytes per parameter; a few reused buffers per thread gave 6.16 to 6.27.
The first relay acknowledged every block, with three collective operations each. It now sends one command per block, and collects the errors before the last one.

## Fewer passes, and a smaller probe

A round read the whole model four times for checksums: before the snapshot, and before, after and again after the load. Only the third can differ from the previous one, unless the program's code has run in between,
and those entry points now check for themselves. With a sum in place of `aminmax` as the first test for NaN (0.06 against 0.19 ns per value), 386M parameters in 8 fragments block for 0.36 s instead of 0.90 s.
The earlier figure of 2.13 s was of a loaded host. What remains is one pass, and the fragment's own copies.

The snapshot and a bfloat16 probe took exactly the 6 bytes that were allowed, so the fixed 30 MB exceeded them. The probe is now float8 with a scale per tensor and fragment: 5.87 bytes instead of 6.75 at 40M.
An ascending lab's harm after each of four rounds was the same as with bfloat16 on seven of eight seeds; on the eighth the last was 154 instead of 180. The conversion costs about 1 ns per value of the fragment on a CPU.

## The schedule

Each fragment counts its own steps, and `steps_per_round` applies to the smallest count. With one fragment that is the earlier rule, and its tests did not change.

`close()` publishes one fragment. Publishing all would hold the GPUs for F periods, and would move the end of `while lab.round <= 100`. It costs the lab (F-1)/2 rounds of steps on average, once.
That is a limit of the protocol, which takes one fragment per round. Leaving the other fragments with the node would need a node that outlives the job, and they would be published against later bases.

## Cost

The package grew from 5,863 to about 6,360 lines, against the aim of not growing: about 350 for the pieces and the relay, and 150 for the fixes of SIGTERM and of data shards.
[Performance](../docs/performance.md#pytorch-client) has the times and the memory.
