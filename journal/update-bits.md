# Updates of 1, 2 or 3 bits

## Problem

Below about 150 full nodes the links set the sync time, so only fewer bytes help. The width has to change by vote without costing the audit its history.

## One codec

**Every width decodes to the same block.** The levels of 1 and 2 bits are a subset of those of 3, so a narrow block expands to three planes with two inversions. Samples, sketches and
fingerprints did not change, and equal values have one fingerprint at every width.

**Averaged tensors keep 6 values per block.** With 2 values per plane, the width would have shifted every later block's index, and with it the fingerprints, the samples and the layout of the
results. The missing planes follow the groups instead. For the same reason the stripe count is computed as if for 3 bits.

**The scale is unbiased.** An eighth of the largest magnitude suits 3 bits. By arithmetic, a half or a quarter of it would enlarge a 1-bit step by 8% for normal values and by more for heavy tails, and the
least-squares scale would shrink it to 0.64. An outer rate of 1.1 costs a small GPT 0.13 nats, so the scale is instead the one whose projection on the block is the block. At 2 bits, 3/8 of the
largest magnitude is near the best threshold for normal and for Laplace values, and needs no extra pass. The other scales were not run.

## Kernels

The AVX2 loops branch on the width and read only its planes. Times are for one core and 40M parameters, in three alternating runs on a busy Zen 5:

| | 0.3.0 | 3 bits | 2 bits | 1 bit |
|---|---|---|---|---|
| A third of 600 updates, s | 1.9 to 2.6 | 2.0 to 2.9 | 1.9 to 2.3 | 1.3 to 1.4 |
| A third of 16 updates, ms | 60 to 102 | 84 to 105 | 88 to 91 | 69 to 82 |
| Encoding, ms | 59 to 110 | 65 to 108 | 75 to 120 | 77 to 119 |
| Validating, ms | 0.8 to 1.4 | 0.8 to 0.9 | 0.4 to 0.5 | 0.3 |

The weights may cost the 3-bit aggregate a tenth; the runs are too noisy to say. The multiplications per value do not fall with the width.

## The default

New networks were to get 2 bits if those cost at most 0.5% of loss. They cost more, so the default stays 3.

| Loss above 3 bits or float32 | 2 bits | 1 bit |
|---|---|---|
| Llama of 127,000 parameters, 6 and 32 labs, against float32 | +0.6%, +0.9% | |
| GPT of 1M, 16 labs, against float32 (3 bits: +0.1%) | +1.4% | +3.5% |
| GPT of 2.2M, 32 labs, 100 rounds, against 3 bits | +1.4, +2.2, +1.3% | +4.1% |

*Wrong guess:* a floating-point study at 127,000 parameters had shown no cost. It used a quarter of the largest magnitude as the scale. The cost does not fall from 6 to 32 labs, so it is
probably not noise that averages out, but a bias that the labs share. These models also gain from any smaller step, which a least-squares scale would give. Comparing the three scales
at 1M parameters is the next experiment.

At 1 bit, rounding alone puts a replay's cosine to its source among those of honest updates, and the audit pays noisy replays in full. Thresholds per width were not tried.
