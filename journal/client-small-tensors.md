# The client's cost per tensor

## Problem

Adapters on the experts of a large model have tens of thousands of small tensors. With 18,432 tensors of 64 values, a round blocked the loop for about 3 s on one rank, and 13 s on two ([the bug](bugs/bug-many-tensors-block-loop.md)).
Copying the 5 MB takes a millisecond, so the limit is the number of calls: about 1 µs for each of PyTorch, and at least three per tensor and pass. For a probe, a snapshot and a load with a rebase, that is about 0.3 s.

## Changes

These are CPU seconds of the loop per round, with SGD, overlap and a synthetic node. Each is the range of three alternating runs on a saturated host, and each row includes those above it.

| | Probe | Snapshot | Load |
|---|---|---|---|
| Release 0.5.0, in other runs | 0.85 to 0.87 | 0.60 to 0.90 | 1.78 to 1.91 |
| Before | 0.89 to 0.98 | 0.57 to 0.66 | 0.78 to 1.41 |
| Adjacent small pieces form a batch, with one read, one rebase and one broadcast | 0.73 to 1.03 | 0.37 to 0.52 | 0.65 to 0.83 |
| The module is checked only if a flat list of its layout has changed | 0.64 to 1.01 | 0.27 to 0.33 | 0.47 to 0.53 |
| The probe uses the batches, a batch has at most 256 members, and no view outlives its piece | 0.37 to 0.50 | 0.20 | 0.41 to 0.45 |

- On two ranks with Gloo, the load took 10.1 to 13.0 s of wall time, because each tensor had a broadcast. It now takes 1.2 to 1.5 s.
- Reading the samples of the replicas, twice per round on several ranks, fell from 0.40 to 0.46 s to 0.15 to 0.18 s.
- With AdamW, the search for values that are not finite fell from 0.73 s to 0.15 s, in one run each.

A first batch had no bound on its members. Its views, and a dictionary of all shards, outlived the young garbage collections, and the full ones cost 0.34 s per round. The profiler had charged that to whichever function allocated.

## Usual models

`measure_client.py round 40m --cpu-time` shows no regression against 0.5.0, in three alternating runs each.

| Blocked per round, in ms | 0.5.0 | Now |
|---|---|---|
| float32, 1 fragment, before these changes | 148, 156, 160 | 149, 150, 163 |
| bf16, 8 fragments | 42, 51, 53 | 33, 38, 41 |

The hooks of a step on four tiny tensors take 0.16 to 0.31 ms, and 0.15 to 0.17 ms in 0.5.0. On two ranks they take 1.3 to 1.5 ms, and 0.8 to 1.7 ms.

## What remains

- A round still blocks one rank for 1.0 to 1.2 s. Every member of a batch needs a view and a copy. `torch._foreach_copy_` would need a second path for irregular pieces and tensor subclasses, and was not built.
- A tensor with master weights is not batched, because its rounding is tracked per piece.
- The transfers take 2 s of CPU time in other threads, because each tensor is a block.
- No GPU was measured.
