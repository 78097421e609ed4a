# The update format and the integer model

This describes version 1. `aggregate.md` has the aggregate and the state that replaced it.

## Problem

Every node must compute the same model hash from 600 updates of 40M parameters, on any CPU. Bytes on the wire decide the
sync time, so each bit per parameter counts, and the format fixes how fast the kernels can be (`kernels.md`).

## Starting point

A NumPy simulation (40 labs, 57,000 parameters, 3 seeds) chose the family. Dense 3-bit blocks of 64 ended within 0.002 nats
of uncompressed training, where 10% top-k at the same size lost 0.04. Clipping each block to its median norm beat the
trimmed mean and the median under attack (mean excess loss 0.039 against 0.073 and 0.069). Error feedback gained nothing,
so the node keeps no residual.

## Decisions

**An 8-bit scale.** The simulation counted 12 bits. A scale with 3 mantissa bits is up to 12% too large, but the levels are
chosen against the rounded scale, so the relative error on Gaussian input stays under 0.21. An update has 15.63 MB, against
15.94 MB with 12 bits and 16.25 MB with 16. The scale is rounded up, which bounds every value's error by one scale.

**Bit planes in groups of 8 blocks.** A block's norm is three population counts, with no decoding. Groups of 64 would
align to cache lines, but waste up to 1,600 bytes per piece, more than a whole piece in a scaled-down run.

**Every bit pattern is a finite value.** Validating a piece is a length check, and a peer cannot send NaN.

**Zeros get a pseudo-random sign.** No level is zero. With a fixed sign, a frozen weight that shares a block with trained
ones would get +1 scale from every lab in every round, and the mean would not cancel it.

**Fixed point with a shift per block.** One int32 unit cannot serve both fine-tuning updates near 1e-5 and weights in the
hundreds or mask constants of -1e4. int64 would take a light node from 321 MB to 640 MB. One shift per model would let
one large tensor coarsen all others. One byte per block costs 0.2%.

*Wrong guess:* the momentum first had the weights' unit, 2^-24. Against float32 Nesterov over 20 rounds with gradients of
1e-5, the error was 1.07% of the distance moved, and failed the 1% test. The decay truncates toward zero, which it must:
with rounding to nearest, 4 * 0.9 stays 4 and moves the weight forever. Three more fraction bits for the momentum fixed it.

**Fewer than 3 accepted updates do not move the model.** With one, that lab is the median. With two, the lower median
bounds the size of the step, but one lab supplies half of it and can cancel the other. Dividing by a larger count instead
would damp one lab without stopping it, and would slow an honest network in which few members are online.

**An 8-bit aggregate.** The exact sums would be 160 MB, 13 s for a light node at 100 Mbit/s. One scale code and 64 int8 per
block are 40.6 MB. The rounding is part of the specification, so all nodes apply the same values.

## Does it lose anything in training?

`BenchmarkCompression` in `internal/trainer`: the built-in model, 100,000 parameters, 24 labs, 40 rounds. The figure is the
held-out loss in nats over the last 3 rounds.

| Data, seed | float32 mean | + 3-bit codec and clipping | + 8-bit aggregate and integer step |
|---|---|---|---|
| IID, 0 | 3.261 | 3.260 | 3.258 |
| IID, 1 | 3.178 | 3.175 | 3.175 |
| IID, 2 | 3.023 | 3.024 | 3.025 |
| Dirichlet(0.1), 0 | 3.266 | 3.264 | 3.265 |
| Dirichlet(0.1), 1 | 3.179 | 3.177 | 3.177 |
| Dirichlet(0.1), 2 | 3.029 | 3.031 | 3.031 |

The last step changes the loss by -0.002 to +0.001. This is a small model; nothing was trained at 40M parameters.

## Known cost

A block that at least half of the labs leave at exactly zero has median norm 0 and gets no gradient. That is the price of
bounding every block, and it affects rare tokens' embeddings under optimizers without weight decay.
