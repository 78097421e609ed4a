# What the audit reads, and when it answers

This is the audit of release 0.2.0. [audit-sealed.md](audit-sealed.md) describes what replaced it.

## Problem

A full node receives a third of 600 updates of 40M parameters: 8 billion values per round. The budget is 5 CPU-seconds, and
0.05 when the model has 10,000 parameters. The node's own lab may not have trained, so its own update cannot be the reference.
A verdict is on the critical path of the round.

## A private sample instead of a sketch of everything

The starting point was a 256-bucket count sketch of the whole stripe. It has two faults. It reads every value: at the 33 ms per
update that a decode in plain Go takes, that is 6.6 s. And its cosines have a deviation of 1/16, while the effects that separate
training from noise near convergence are cosines of 0.02 to 0.05 ([audit-defenses.md](audit-defenses.md)).

Only the norm needs every block, and it comes from population counts without decoding. Everything else reads up to 256 blocks
that the node picks from a secret. Cosines on the sample have a deviation near 0.01, and the cost does not depend on the model.
What the sample misses, a few poisoned blocks, is what the aggregate's block clipping removes.

The reverse also holds, and was missed at first: blocks that clipping will remove must not decide the cosines. `decoy` flips nine
blocks in ten and multiplies the honest tenth by 6, which then holds 80% of the squared norm. The sample is now clipped like the
aggregate.

| 600 updates of 10,000 parameters in a flood | CPU per round | Trends in memory |
|---|---|---|
| Whole model in the sample, float32 trends | 93 ms, on a loaded machine | 24 MB |
| At most 2/5 of the model in the sample | 39 ms (39-42) | 9.8 MB |
| The same with int8 trends (chosen: memory was over its target, CPU is not) | 50 ms (47-50) | 2.5 MB |

With the first row and 25 MB of garbage from the explanation records, a node of the 600-node run took 101 MB instead of 54. Current figures are in
[measurements-0.3.0.md](measurements-0.3.0.md#audit).

## Relative bounds, and two tiers

Every fixed bound on a cosine failed on some honest run. First-round updates of a small GPT have pairwise cosines of 0.87 to 0.90,
above any useful copy threshold, while those of the built-in model are near 0.3. If the model stalls, large-batch updates repeat, a
fixed replay bound refuses them all, and the stall is permanent. So each bound is relative to the round's median.

A median needs more than two-thirds of the labs, and waiting for them would hold back every early verdict. Judging by the previous
round's medians alone would refuse everybody when the learning rate changes. The audit does both: an update that last round's
medians clear passes at once, and only an outlier waits for this round's.

Two bugs came from this:

- In round 2 the previous medians had no behavior scores, so every comparison passed and no update was an outlier. Noise and sign
  flips were accepted in 2 of 40 rounds instead of 1.
- With 4 labs, the copy check took the upper median of two angles. One lab that sent -10 times its update made the typical angle
  153°, and two of the three honest GPT labs were refused as copies. It now takes the lower median, and without a complete
  population only a cosine above 0.99 is a copy.

## Copies

Similarity is symmetric, so the order of the headers decides. The verdict on an update waits for the pieces of all earlier headers.

| Option | Result |
|---|---|
| Judge in order of arrival | A copier on a fast link gets its victim refused. Not built |
| Wait without a limit | One lab that drips its payload delays every verdict past the grace period. Not built |
| Wait until the payload service has had no source for 1/32 of a period | With victims on 1 Mbit/s, whose uploads take longer than the 2 s that are 1/8 of the period, 17 of 18 copies were accepted. That was first blamed on the 2 s; then a copy passed at 3 Mbit/s too |
| Wait 1/8 of a period (chosen) | 18 of 18 copies were refused at 3 Mbit/s, and 17 of 18 at 1 Mbit/s. The victims were accepted in every run |

The order is each node's own, and a payload is released once three neighbours have its header. A copier that sends its header
straight to every node can overtake the author's at some of them. A time margin would let colluders publish one update together and
all be paid, so it was not built. Instead, history breaks the tie: an update that continues its own lab's trend at least as well as the earlier
one continues its lab's is not refused, and copied values never enter the copier's trend. The `copy_first` row of the matrix has
the copier win at every node. It shows the limit too: a lab that is overtaken from its very first round has no trend to show.

`preempt` tries the other direction: it publishes a prediction of the victim's update first. The best simple predictor, the last
update plus a third of the earlier ones, is itself refused as a replay, and no victim was refused.

## History

An exact replay repeats every piece, so a node digests one fixed stripe only: 8 bytes per update, in sorted runs. Four weeks at 600
labs are 96 MB. Digesting a sample of the blocks was rejected on paper: blocks that only weight decay moves have the same codes
in every round and lab.

## The built-in trainer's speed

The attack matrix is about 12,000 training rounds of 40 labs, and 60% of its time was gonum's small matrix products. A 40-line
AVX-512 row kernel took a round of the default model from 43 to 17 ms on a loaded core. Large models still use gonum.
