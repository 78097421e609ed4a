# Side by side with Hivemind's averaging

**Question.** Does a round take at most half the time of Hivemind 1.1.12, with 16 peers, 40M parameters and the same links? **No.**

`python/benchmarks/compare_hivemind.py` gives each peer a network namespace with a token bucket in each direction, on one idle machine with 32 cores. All 16 Jinhollow nodes are full nodes. The time runs from a float32 update in
a tensor at all peers to the result in a tensor at the last. Hivemind's group forms beforehand. Cells are the medians of three alternating runs of two rounds each, in seconds.

| Setting | 1 Gbit/s | 100 Mbit/s |
|---|---|---|
| Hivemind, 8 bits, parts of 512 KiB; of 2 MiB | 2.55, 2.60; 2.48, 2.74, 2.84 | 7.78, 7.98 |
| Hivemind, 16 bits | 2.61 | Not run |
| Jinhollow, 3 bits | 2.07, 2.13, 2.14 | 11.33, 11.48, 11.59 |
| Jinhollow, four fragments at 1 bit: all four rounds | 2.41, 3.40, 4.32 | 7.80, 8.49, 8.76 |
| **Fastest Jinhollow over fastest Hivemind** | **0.83** | **1.08** |

Four of Hivemind's twelve runs printed no result within 70 s, for reasons that were not traced. The kernel had no `netem`, so the links have no delay, which favours Jinhollow's vote.
The loss was not measured here: 3 bits [match float32](codec.md), the fragments [match 3 bits](fragment-training.md) in one seed, and Hivemind's 8 bits are assumed to lose nothing.

**Why.** Hivemind's butterfly gives each value one reducer, so a peer receives 75 MB at 8 bits, which take 6.0 s at 100 Mbit/s. Jinhollow gives each stripe f+1 = 6 holders, so that no faulty third decides a result.
A node then receives about 6/16 of 15 updates and the other stripes' results: 100 MB at 3 bits, which take 8.0 s. Half of Hivemind's time would need under 50 MB, so the target is below this design's floor at 3 bits.
The fragments need 38 MB, or 3.1 s, and are 2.7 times above that. The simulator gives 4.9 s, with 41 MB received and up to 60 MB sent. The rest of the gap, on kernel TCP and with the HTTP API, is not profiled.

**Wrong turns.** Hivemind's peers find no route to addresses in 192.0.2.0/24, and its 8-bit codec fails with NumPy 2.4.
