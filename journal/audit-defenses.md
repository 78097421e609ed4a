# Behavior checks

This is the audit of release 0.2.0. [audit-sealed.md](audit-sealed.md) describes what replaced it.

## Problem

Norm, replay and copy checks stop crude attacks. With only those (`--audit basic`), 12 of 40 labs on non-IID data were all paid, and cost:

| Attack | Excess loss in nats, early / late |
|---|---|
| `inner_product:noise=1` | 0.331 / 0.121 |
| `sign_flip` | 0.146 / 0.063 |
| `label_flip` | 0.113 / 0.141 |
| `replay:noise=1` | 0.120 / 0.026 |
| `replay_aggregate:noise=1` | 0.089 / 0.101 |
| `stripe_poison:factor=2`, 12 stripes | 0.057 / 0.054 |
| `noise` | 0.024 / -0.001 |

The target is 0.03. The vote makes it harder: attackers endorse each other, so about three in four honest holders must refuse a
forged update, while a quarter of them can sink an honest one if the attackers censor. A test that depends on the receiver's own
data is too noisy for that. The statistics must be nearly the same at every receiver.

Thresholds were chosen on seeds 1, 2, 7 and 101. The [threat model](../docs/threat-model.md) has the results on fresh seeds.

## Candidates

Uncompressed updates were recorded for 160 rounds (20,000 parameters, 28 honest labs with 8 to 32 steps, a third of the blocks) and
attacks were built from them without feedback. Cells give the median, and in brackets the 0.5th to 99.5th percentile, on non-IID
data around round 60.

| Statistic | Honest | Attack | Verdict |
|---|---|---|---|
| Cosine to the last outer step | 0.20 (0.07 to 0.34) | A sign flip is the mirror image. Aggregate with twice its norm of noise: 0.36 | Kept, as `direction` |
| Cosine to the leave-one-out mean of the same round | 0.15 (0.04 to 0.25); down to -0.06 at a low learning rate | Label flip 0.11, noisy replay 0.08 | Dropped: it separates nothing that `direction` does not, and must wait for the round |
| The same for innovations (own trend, momentum and weights removed) | 0.05 (-0.02 to 0.12) | Noisy replay 0.00 (-0.03 to 0.03) | Dropped: overlaps, and on paper 12 colluders can cancel 0.05 for a victim |
| Root mean square cosine between innovations | 0.026 (0.016 to 0.039) | Noisy replay 0.012 (0.008 to 0.017) | Kept, as `signal`. Colluders cannot make a square negative |
| Cosine to the lab's own trend | 0.53 (0.37 to 0.68) | Label flip 0.88 (0.84 to 0.91) | Kept, as `persistence` |
| Autocorrelation of successive differences | -0.26 (-0.43 to -0.04) | Noise around any fixed vector: -0.49 | Dropped: it probably measures Adam's carried momentum, which an honest lab may reset |
| Cosine to the weights, per tensor | 0.01 (-0.03 to 0.06) in the second layer | Label flip 0.00 | Dropped. The guess that label flipping visibly undoes the weights was wrong after the first rounds |

The secant test looked the most principled: on a convex loss, the change of a lab's update must oppose the last step. In a run of 48 rounds,
honest labs outside the aggregate scored 0.00 (-0.01 to 0.03) and sign flips 0.00 (-0.03 to 0.01). It was dropped.

### Accumulation over rounds

One round's signal overlaps at the tails: honest 3.7 with a 0.3th percentile of 1.6, noise 0.9 with a 95th percentile of 1.4. A moving
average moves the honest tail to 2.2. Both are used: the average with the bound near 1.7, and the single value near 1.3, which stops most
noise in its first round. A long reputation was not built: it would let a lab bank credit, and the short one already leaves 1 to 8%.

### A robust leave-one-out aggregate

The mean is useless against label flippers once they are accepted: the model settles where the mean is zero. The median over
labs of the pairwise cosine (`agreement`) works exactly then, because the honest labs push back together: honest labs 0.05,
flippers -0.03 (-0.09 to 0.04). Once they are excluded it returns to zero, and `persistence`, which is 0.75 while they are accepted and 0.85
afterwards, holds them out. Neither suffices alone, and together they flapped: as soon as the model had recovered, the flippers were accepted again.
The final loss met the target, but only the plots showed spikes of 0.08 nats. A lab that was just excluded must now vary 15% more. On
non-IID data near convergence that took their credit from 29% to 7% and the largest spike from 0.080 to 0.007. Early in training, spikes of up to
0.10 remain. The price is that an honest lab with a very large batch, once excluded, may stay excluded; no run showed one.

### A loss check by the receiver's trainer

Ten honest receivers applied 0.3 times a third of each update and measured the loss on 512 of their own examples, for four rounds.
Cells give the percentage of verdicts that are refusals, honest / forged, on non-IID data.

| After round | Attack | Refuse if the loss rises | Refuse outliers (3 quartile distances above the median) |
|---|---|---|---|
| 6 | `sign_flip` | 8 / 96 | 0 / 36 |
| 6 | `label_flip` | 3 / 90 | 0 / 70 |
| 6 | `noise` | 9 / 50 | 0 / 0 |
| 80 | `sign_flip` | 55 / 71 | 2 / 11 |
| 80 | `label_flip` | 17 / 98 | 0 / 85 |
| 80 | `noise` | 60 / 54 | 13 / 0 |
| 80 | `oppose:factor=1` | 37 / 85 | 1 / 40 |

Near convergence half of the honest updates raise another lab's loss. The outlier form is the best detector of label flips that was
tried, and of nothing else. It costs 600 forward passes per round on the critical path and needs a trainer at every full node, so it was
not built into the node. The experiment is `TestLossCheckExperiment` in commit b6c613c.

## Attacks on the checks

- **Framing by opposition.** Twelve labs that subtract one lab's update from theirs turn the aggregate against it. With censoring, the victim
  kept 5% of its credit. Its direction (-0.13) is a sign flipper's, but its signal is about five times the median and its agreement is
  normal. With that exemption it keeps 100%. The attackers themselves pass, and cost 0.10 nats. Refusing updates that oppose an earlier one
  was rejected on paper: a negated prediction of the victim, published first, would turn that on the victim.
- **Poison in one stripe at a normal norm.** The first holders refuse it, and takeover holders, who have no population for the stripe, endorse
  it. Comparing the piece with the momentum stopped it at 12 stripes (0.057 to 0.001 nats). At 30 stripes a piece of this model has 10 blocks, one
  of which can dominate: honest labs lost up to 12% of their rounds. The mean cosine per block fixed that and weakened the test, so that
  attackers took over the stripe's momentum, and then the honest pieces pointed against it and were refused again. The final form takes the weaker of
  both statistics and defers to the stripe's median. It refused no honest lab and passes most such poison, which costs up to 0.02 nats at 30 stripes.
- **Signal from the trend.** Removing a lab's trend from a replayed aggregate adds the structure of older aggregates, so that attack had a normal
  signal. Projecting jointly fixed it, and let 39% of noisy replays through instead. The node now takes the smaller of two signals.
- **Cycling through old updates** with noise has half the honest signal. But an older update is then nearer than the latest, by 0.29 to 0.59 against
  at most 0.10 for honest labs. That test took its credit from 100% to 27%, and tying it to the mean signal to 6%.

## A second model

A 120,000-parameter GPT in PyTorch, through real nodes, has a signal of 13 to 175 and a direction of 0.25 to 0.72: far from the lower
bounds. With 10 honest labs, 5 to 20 local steps and two labs that overlap training with synchronization, 598 of 600 updates were accepted.
The other two were refused as `echo` in round 2, at 0.86 against a median near 0.7. The check is now off above a median of 0.6.
