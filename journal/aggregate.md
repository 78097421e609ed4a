# The aggregate and the state of version 2

## Problem

Version 1 clipped each block to the median norm of the accepted updates, and moved the model from three updates on. The audit
bounded norms by those of an earlier round. With real PyTorch models and absent labs:

- Two of ten labs were the median of three updates, and destroyed the model.
- A warm-up or a restart of the learning rate left every lab outside the earlier round's norms for up to six rounds.
- A block that half of the labs left at zero never trained. A Llama on four languages ended 6.0% above a plain mean.
- Blocks spanned tensors, so an unchanged tensor drifted, and a large constant rounded its neighbours to zero.
- BatchNorm statistics were not shared, so the certified model scored 50% where a lab's copy scored 99%.

## When a round moves the model

With half of the members absent, the faulty third can be two thirds of the rest, and no median of the accepted updates is safe.
The (F+1)-th largest norm is: it never exceeds every honest norm. It comes from the same round, so the state needs no reference
norms, and a schedule locks nobody out.

| Threshold | Verdict |
|---|---|
| F+1 updates | Bounds the size, but one honest lab then enables a step that is almost all the attackers' |
| 2F+1 updates | Gives an honest majority, but training stops when a third are absent |
| **Half of the members** | Over a third of the accepted updates are honest |
| Dividing by at least 2F+1 | Shrinks an honest half's step by a quarter, and leaves the attackers' share of it as it is |

No rule can also keep the *direction* honest at that attendance: an honest half looks the same as a sixth plus the faulty third.

## Blocks that few labs touch

Held-out loss above float32 DiLoCo, in percent, on the tuning texts with the audit off. Columns for 6 labs are means of seeds 1
and 2, or seed 1 alone where marked \*; those for 32 labs are seed 1. One run varies by about 0.4. The floor is the least bound on a
block, in typical block norms. The piece bound is in reference piece norms.

| Floor | Piece bound | 6: embedding | routed experts | hashed experts | languages | 32: embedding | routed | hashed | uneven steps |
|---|---|---|---|---|---|---|---|---|---|
| 0 | none | +7.9 | +4.3 | +5.7 | +6.9 | | | | |
| 1 (commit 52d1b5d) | none | +3.2\* | +2.0\* | +1.6\* | +1.1\* | +6.2 | +3.6 | +3.5 | +0.4 |
| 2 | 1.2 | +0.6 | -0.1 | +0.2 | +0.3 | +1.4 | +1.2 | +0.8 | -0.9 |
| 4 | 1.0 | +0.1 | -0.1 | +0.5 | 0.0 | +0.6 | 0.0 | +1.3 | +0.6 |
| **4** | **1.2** | +0.1 | +0.1 | +0.2 | +0.2 | +0.1 | +0.3 | +0.3 | -0.7 |
| 8 | 1.4 | | | | | +0.1 | +0.1 | 0.0 | -1.0 |
| no clipping, no gain | none | +0.2 | +0.3 | +0.3 | +0.3 | | | | |

*Wrong guess:* a floor at the typical norm seemed enough, because Adam moves all coordinates about equally. But one gradient on a
rarely used row moves it by many learning rates, and the one lab that has a language pushes its rows the same way in every step.

A floor of 4 alone would let a lab weigh four times as much as the others in every block. So the whole piece is clipped first, and
the block bound only limits how far a lab can concentrate that budget.

**The price** is that concentration. Three of ten labs replaced only the GPT's biases and norm weights by a fixed direction at five
times their update's root mean square. The audit accepted all of it.

| Bound on a block whose reference norm is at least a quarter of the typical one | Attack, nats | Honest sparse models |
|---|---|---|
| 1.5 times the reference | +0.009 | +2.6 to +3.0% (6 labs) |
| 2 typical norms | +0.018 | +0.7 to +1.3% (32 labs) |
| **4 typical norms, as for all blocks** | +0.045 | +0.1 to +0.3% |

A minority that pushes a few blocks hard is what a rare language looks like. The honest loss occurs in every run, so it decided.
Likewise one lab can now move a tensor that nobody trains, which is why the genesis file can mark a tensor `frozen`.

**Both bounds come from a 4-byte trailer,** because they are needed before the first tile. A second pass would read and decrypt every
piece twice. A sample misses the touched rows of a large embedding. The previous round's norms lag behind a schedule. The typical
norm needs no check, since only its (F+1)-th largest value counts. Holders check the piece norm, which they compute anyway.

**The gain.** Three of ten updates at a hundredth of the norm shrank the step to 0.70. Dividing each block by its own count of
contributors would give one lab a whole step in a sparse block, so the count is per stripe.

## Scaled updates

With 30% of the labs scaled up, the reference is the largest honest norm, and the bound is 1.25 times that. The step grew by about 13%, and the GPT of 1M
parameters, whose default step is already too large, lost 0.07 to 0.18 nats. The table gives the loss of `scale:factor=10` above the honest labs alone, with 10 labs
on the tuning text. Three more honest labs give -0.03. The baseline of seed 1 is the earlier rule's, and that of seed 2 has the limit at the median.

| Rule | Seed 1 | Seed 2 |
|---|---|---|
| Clip to the bound (commit 59d49de) | +0.086 | +0.140 |
| The gain limits the mean piece norm to the reference | +0.018 | +0.095 |
| It limits it to the median, but discounts only what exceeds the reference | -0.004 | +0.108 |
| No such limit; a piece above the bound ends as far below it, down to 0.88 references | -0.097 | |
| **The limit at the median, and that penalty down to 0.96 references** | -0.056 | +0.061 |

The penalty alone scores best on this attack, but only moves the best factor to the bound itself. The limit applies at every factor, so both stay. The limit reads the
declared piece norms and not the masses, which a lab can inflate by encoding with small levels. A lab that overstates its norm shrinks the step by at most a tenth, by arithmetic.

On the evaluation text, with 20 labs and the new seed 204, a factor of 10 costs +0.026, `borderline` +0.040 and a factor of 1.3 **+0.063**. Before, on seed 201, they were
+0.067, +0.062 and, for a factor of 1.5, +0.068. So the worst factor gains nothing measurable, and misses the target of 0.03. The attackers still move the median
to the honest labs' 71st percentile. One run varies by about 0.03.

**The price** is a slightly smaller honest step: `uneven_steps` went from -1.04% to -0.60% against DiLoCo with 6 labs, and from -0.33% to +0.21% with 32.
On seed 104, one lab of `routed_experts` with 32 labs lost 2 of 40 updates as `mixture` or `replay`, which misses the 97%; under the earlier rule it loses 1. Two more seeds, which make the three
of the earlier matrix, lost none. No tighter block bound was tried again, so the attack on biases and norm weights is not addressed.

## A 4-bit aggregate

The last row of the first table is the cost of 3-bit updates and the 4-bit aggregate together: 0.2 to 0.3%, within the noise of a run.
It halves what every node downloads, to 20.6 MB at 40M parameters.

## A float32 state

Fixed point rounded model 0, tied small weights to large ones in the same block, and saturated at 128. IEEE 754 defines a rounded
product or sum exactly, and Go fuses them only where no conversion intervenes. The sums over updates are still integers. The constant
hash of the tests holds on amd64 with AVX2, with `GOAMD64=v3` and portable code, on 386, and on arm64 under QEMU. Exporting the weights
is now a copy.

## Running statistics

| Option | Verdict |
|---|---|
| Treat them as parameters | Momentum and rounding make a variance negative: the `batch_norm` case gave NaN |
| The 3-bit codec without momentum | On paper, a variance of 1e-4 beside one of 10 gets the rounding error of the large one |
| Logarithms | An unchanged value does not survive the round trip, and `exp` is not the same on every CPU |
| **Float32, 6 values per block, winsorized mean** | Exact, and within the honest range. It takes 11 times the bytes, so it suits only small tensors |

## The held-out matrix

Its first run met the loss target in all 40 rows, and missed the acceptance target in three: `languages`, `lora` and `lora_with_backbone`
with 32 labs, at 99.2 to 99.4%, mostly by false `copy` verdicts. The audit had meanwhile been corrected on the tuning texts, and a second
run met both. The `convergence` rows, which had passed, were not repeated.

## Kernels

Clipping a piece subtracts from its scale codes, so the inner loops did not change. Rounding the result took 45% of the aggregation of
16 updates; it is now seven vector comparisons per eight values instead of a multiplication each. Alternating with version 1 on one core
of a busy Zen 5, the medians went from 145 to 79 ms for 16 updates and from 65 to 26 ms for the outer step. For 600 updates they were 2.56
and 2.59 s over nine runs that ranged from 1.8 to 3.1 s, although the pass for the piece norms, 0.2 s, is gone.

## Targets

The targets for the worst case of the [honest matrix](training-0.4.0.md#honest-matrix) were 99.5% of the updates accepted, 97% for a single lab,
and a loss at most 1% above DiLoCo. All three are met over the three seeds together. Single runs of `lora` with 6 labs accept 238 and 239 of 240.
