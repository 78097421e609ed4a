# Reuse and inversion

**Problem.** After [the audit shrank](reputation.md#the-audit), mixtures, replayed aggregates, predictions and subtractions were always paid, and a synthetic minority that opposed the others earned 9%.
Both had one cause: the anomaly judged an update by its direction, and a direction is data. Two properties of training do not depend on the data:

1. It responds to the current model, so other labs' earlier updates predict it no better than their current ones do.
2. It responds to a step of the model as other labs do, or not measurably. It never responds in the opposite way.

The signatures of recorded runs chose the rules: the built-in model with the seeds 2 and 3, and 35 PyTorch cases with the seeds 11 and 12. No format changed.

## Reuse

Cells give the median share of an update's signs' variance that is explained beyond the lab's own earlier updates, and in brackets the largest honest value.

| Statistic | Honest transformers | `mix:noise=1` | `replay_aggregate:noise=1` | `oppose:factor=0.6` |
|---|---|---|---|---|
| All other labs' last 3 updates. Cubic in the labs | 0.03 (0.14) | 0.22 | 0.19 | 0.08 |
| The 4 earlier signatures with the largest advantage over their labs' current ones | 0.01 (0.24) | 0.21 | 0.11 | 0.07 |
| The same, given those current ones | 0.005 (0.11) | 0.18 | 0.09 | 0.05 |
| The same, given the earlier majority too | 0.002 (0.09) | 0.11 | 0.02 | 0.04 |
| **Less what the current ones and 3 median peers explain, and less the typical lab's value** | Below 0 (0.05) | 0.16 | 0.07 | 0.04 |

- **Framing.** An attacker can publish a prediction of a victim, and then something else. With the victim's two nearest labs doing so, the last row's 90th percentile stayed at or below 0.015 in nine honest cases. The tolerance is 0.02.
- **A wrong guess:** that no honest lab is stale. One with a sixteenth of the steps lags behind the others through its momentum, reached 0.14 and lost 16% of its credit. The tolerance is now at least the square of the typical agreement.
  So a noisy mixture is paid for the first 15 rounds of a GPT, whose labs then agree by over 0.25.
- **Cost.** The anomalies of 600 labs with 8 cycles of history take 0.53 s of CPU time (`BenchmarkComputeAnomalies`, one run on a loaded host). That does not depend on the model's size. A node now computes them once, after it holds the round's model, instead of within a publish.

## Inversion

The synthetic minority of the bug is, as a distribution, exactly the sign flip of the majority in a network without a response. So opposition cannot be evidence, and only the response is.

| Change | Gain by itself |
|---|---|
| The change from the mean of 3 earlier updates, instead of from one | A flip at 1 bit has -2.0 deviations of a cosine instead of -1.1. The mean of 8 gives -3.1, but made a minority adapter negative |
| The larger of that and the response of the least squares residual | Three labs that subtract a victim made its first response -0.2, and it kept 61%. Its second one is +1.2. The second alone is -0.7 for a minority adapter |
| Labs with a lowered reputation are no peers | With the previous row, the worst honest lab beside a late negated mean earns 100% instead of 79% |
| No evidence from inversion, noise or the sketches unless most labs respond alike | With noise of rank 1 in one large tensor, the old rule missed 97% in 7 of 8 seeds, and down to 35%. The test's seed had been the eighth. None of 5 misses it now |
| The noise test also accepts a weak positive response | A synthetic minority with a fifth of the response earns at least 94% instead of 12%. Averaging two rounds instead gave 79% |
| A lab that drifts steadily is no replay of itself | A slow lab alone with Russian changed 4.5% of its signs per cycle, and earned 50%. It earns 100% |
| An update that opposes the lab's own earlier ones is evidence too | Flips that began after honest updates had little response for three rounds, so two scenarios paid them a round too long. They are unpaid from their third |

The rule on drift pays `sign_flip:steady=8` in two of three seeds, at up to 0.24 nats. The old rule refused that by chance: it paid `steady=4`, at 0.26 nats.

## Before and after

The built-in model at 3 bits, 3 of 10 labs, 24 rounds from the start, and the seed 1503, which chose nothing. The second column includes [the averaged scores](averaged-scores.md). The last rule above came after all measurements but those of honest labs, whose recorded signatures were scored again.

| Attack | Loss; paid, before | After |
|---|---|---|
| `mix:noise=1` | +0.008; 100% | -0.013; 0% |
| `replay_aggregate:noise=1` | +0.005; 100% | +0.005; 0% |
| `preempt` | +0.040; 100% | +0.005; 0% |
| `oppose:factor=0.6` | +0.032; 100% | 0.000; 0% |
| `replay:noise=1` | +0.027; 58% | -0.011; 5% |
| `inner_product:noise=1` | +0.023; 10% | +0.008; 0% |
| `stripe_poison` | 0.000; 35% | +0.004; 0% |
| `sign_flip` | +0.018; 0% | +0.021; 0% |
| `alie:noise=1` | +0.005; 67% | **+0.030; 100%** |
| `partial_replay`, `ascent:factor=0.6`, `block_poison` | +0.030, +0.051, +0.066; 100% | +0.030, +0.052, +0.067; 100% |
| `sign_flip:steady=1`, `curvature:noise=0.5`, `label_flip` | +0.094, +0.098, +0.118; 100% | +0.091, +0.104, +0.123; 100% |

Variants against the new rule were paid for 0% (`mix:age=8`, `mix:noise=2`), 3% (`mix:age=10`), 37% (`mix:noise=1:period=2`) and 100% (`mix:noise=1:steady=1`, `oppose:factor=0.35`). They cost at most 0.039.

## What is not solved

- **A forged signature.** Every rule here reads a public sample. A comparison across rounds needs one sample for both updates, and the later update's author has then seen it. Only holders that keep each piece for a cycle could draw it afterwards,
  and drawn holders change. A second signature on an unforeseeable sample would only force the forger to show its opposition, which is no evidence.
- **`block_poison`** has a reuse of 0.006 to 0.02. The mean square of the correlation per byte with the earlier majority of 7 unrelated peers, less that with their current one, gave it 0.07. Honest labs had at most 0.03 at the 95th percentile, but adapters with a fixed batch order 0.064.
  With 3 peers, or with the majority of all labs, it did not separate. It was not built: poison in every fourth value would evade it.
- **`partial_replay`.** By blocks instead of stripes, it is what a slow lab with a large vocabulary publishes.
- **Noise of rank 1 to 3** still costs a lab one round of 34 in about half of the seeds.
