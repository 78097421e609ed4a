# The loss under fragments, and their outer step

**Problem.** Fragments at 1 bit send an eleventh of the bytes per round. Experiments with at most 1.1M parameters had them reach the loss of unsplit updates after about 128 outer steps per fragment,
but none had labs that join, restart or miss rounds. `genesis create` also needed a default outer step.

**Method.** `python/benchmarks/measure_fragments.py`: a byte-level GPT of 10.8M parameters on the GCIDE dictionary, with 4 labs, 512 rounds, and 8 steps of 256 tokens per round. One lab joins in round 64.
Each misses 3% of the rounds, and restarts in 0.5%. All runs see the same tokens. The quantizers and the outer step are in floating point, without clipping or reputations. The outer rate is 1.

Cells are the held-out loss of the common model in nats per byte, on seed 1. The last column has eight times the held-out text of the others. A row with empty cells was stopped for lack of CPU time.

| Fragments; bits of update and result | Inner rate | Outer momentum | Round 64 | 128 | 192 | 256 | 384 | 512 |
|---|---|---|---|---|---|---|---|---|
| 1; 3 and 4 | 0.0003 | 0.5 | 2.043 | 1.756 | 1.607 | 1.510 | 1.364 | 1.281 |
| | 0.0007 | 0.5 | 2.083 | 1.793 | 1.682 | | | |
| 4; 1 and 2 | 0.0003 | 0.5 | 1.960 | 1.700 | 1.577 | 1.473 | 1.358 | 1.274 |
| | 0.0003 | **0.7** | 1.940 | 1.688 | 1.570 | 1.458 | 1.338 | **1.253** |
| | 0.0003 | 0.85 | 1.972 | 1.723 | 1.620 | | | |
| | 0.0007 | 0.5 | 1.981 | | | | | |
| | 0.0007 | 0.7 | 2.018 | | | | | |

The default momentum with fragments is 0.7, which was also the best value on the smaller models.

**Wrong guess.** Fragments were expected to trail for most of the run. They led throughout. That need not be a gain of fragments: the unsplit run has its default outer step, which was not tuned here.
With only 8 steps per round its momentum may be too high, and its lower inner rate was the better one.

**Not measured:** a second seed, another outer rate, more labs, more than four fragments, and real nodes.
