# Reputation, and what it replaces of the audit

**Problem.** Three of ten labs that mixed gradient ascent into real training were always accepted and paid, and cost a GPT up to 0.27 nats. No check on a single update can
tell it from training, because only a lab has a gradient. [The protocol](../docs/internals/protocol.md#standings) specifies the result. Losses below are in nats above the honest labs alone, from one run each.

## Who computes the scores

| Option | Why not |
|---|---|
| Each update carries a sample of its lab's gradient, and the holders multiply | The sample must be unknown when the scored updates are fixed, so the holders would keep each round's pieces for another round. Drawn holders change in between. It also publishes raw gradients |
| **Each result carries a sketch of every update, and the labs multiply** | Chosen. A holder keeps nothing, a gradient stays in its lab, and the rule for a score is no part of consensus. It costs 3 bytes per member in each piece, and at least 2 kB per member in the aggregate |

The only new state is 2 bytes per lab. The model statement certifies them, so skips, rollbacks, restarts and catch-up need no code of their own. Every stripe computes all standings from its own pieces' scores,
and no step combines stripes. A lab that gives other scores in each stripe can only move a median within the honest scores.
With 600 updates of 40M parameters, one of 64 stripes takes 155 ms of CPU time instead of 125 (`BenchmarkAggregateStripe`, 3 bits, two runs on a loaded host).

## The rule

It was designed in floating point, on a GPT of 135,000 parameters: 10 labs, 24 rounds of 8 steps, seed 2. Three labs attack, and give false scores.

| Rule | Ascent | Sign flip | Negated mean | An honest third with another language |
|---|---|---|---|---|
| A reputation that falls with the effect, without a consensus factor or a bound on the momentum | 0.002 | 0.007 | 0.040 | **+0.3 to 0.7** |
| With the gradient after the step alone | 0.015 | 0.029 | 0.065 | Not run; +0.34 for one such lab |
| With a lower target | | 0.103 | 0.17 | +0.07 at a milder one |
| Less 0.8 times the cost of the lab's previous update | | | 0.19 | +0.05 |
| **Less the cost that the previous update has at both ends of the step** | | -0.002 | 0.057 | +0.02 |

- **A wrong guess:** that poison has a far lower effect than other data. Late in training a minority language scored -317 in agreement, and sign flips -304. On the real stack its effect was -1.8 times the typical one.
- The last rule excuses sign flips too, whose cost is steady. **The response** tells them apart on a transformer: 1.0 for the majority, 0.1 to 0.6 for a minority, and -0.85 for flips, with a deviation of 0.15.
- The first row meets the target of 0.05 without the experiment's consensus factor and bound on the momentum, so both are dropped with their state. A recovery of 1/32 per round lowers the negated mean to 0.019, and the consensus factor to 0.005.
- `curvature` cost 0.28 to 0.34 on source code under every rule that spares a minority.

## Credit

The reputation follows the mean, so one attacker of 100 keeps it. Harm follows a lab's own scores instead, as a cumulative sum with a tolerance.

| Option | Result |
|---|---|
| An unpaid lab also loses its weight | Late in training on uneven data, the model then ignored an honest lab, whose scores never recovered |
| Harm from the median scores | False scores of 30% move a median by 0.57 of the honest scores' deviation. Beside such sign flippers, an honest lab of the built-in model kept 44% of its credit |
| **Harm from the ranks that favour the lab** | Chosen. `TestFalseScoresCostNoCreditWhereScoresAreNoise` covers it. A third that gives false scores is caught less often |

## The first small audit

The aim was an audit of exact checks and one test for near-replays. It was built in commit b4bd8ffc, in 900 lines: 1,024 private signs per update, and a refusal below a distance of 0.07 and of half of the lower tercile. **It lost:**

| Case | Release 0.4.0 | That audit, with the reputation |
|---|---|---|
| Sign flips by 30%, GPT | Not paid | Not paid from their fifth round |
| Sign flips by 30%, built-in model | 0.000; not paid | **0.22 to 0.24; over 90% paid** (with no audit, as that one refuses no flip) |
| Sign flips by one lab of 16, built-in model | | 12% paid |
| Honest minorities under LoRA | No refusal | **2 and 3 of 240 refused.** Such a lab repeats its update to a distance of 0.06 |
| Noise, and mixtures of earlier updates | Mostly refused | Not run. Nothing in it refuses them |

On the built-in model one lab's response is mostly batch noise while the flips stall the model, so false scores close the gap: 0.1 for both sides.
A smaller step also lost. It deleted `outlier` and `subtraction`, whose refusals of honest labs are open bugs (built-in model, 20 labs, uneven data, 25 rounds, seed 701):

| Attack | Release 0.4.0 | Without those and `norm_too_large` across labs, with the reputation |
|---|---|---|
| `label_flip` | +0.023; 33% paid | **+0.142; 100%** |
| `oppose:factor=0.6` | +0.002; 1% | **+0.043; 100%** |
| `scale:factor=1000` | 0.000; 0% | -0.045; 100% |
| `sign_flip`; with `factor=50` | 0.000; 0% | +0.014; 9%. 0.000; 0% |
| `ascent`; with `factor=0.6` | +0.020 and +0.071; 100% | The same: false scores hide it |

So the statistical checks stayed until the anomaly below. Three things were deleted first:

- The bound on the norm across labs, which refused honest labs and which the aggregate does not need.
- The logs of sign digests and of averaged digests. `update_bits` is fixed, and the fingerprint now covers a piece without trained values.
- The digests of version 1. An update that only a deleted log identified can be paid once more.

## Honest labs, and 1 bit

Ten labs, 24 rounds of 8 steps, seed 701. In `gpt`, `minority_language`, `minority_lora`, `lone_lora` and `uneven_steps`, all 1,200 updates were accepted and paid.
The scores change the loss of `gpt` by +0.001, and that of `minority_language` by **+0.044**, because the minority loses some reputation; it was +0.017 in a run of 40 rounds of 16 steps.
At 1 bit, `ascent:factor=0.6` was always paid, and ended 0.106 below the seven honest labs alone, which lost 1 of 168 updates.

## The audit

The statistical checks refused honest labs in five known ways, and a lab could choose the pieces that they compared. They are deleted: 3,865 lines became 418, and a verdict depends on one update and the certified tables.
With nothing in their place, 3 of 10 labs cost the built-in model 0.19 nats by sign flips, 0.23 by the negated mean and 0.10 by noisy replays, and were always paid (seed 3).

**The cause was the scorers' noise.** As a cosine, one lab's score has a deviation of 0.02 to 0.03 between scorers, and the whole gap between an honest and a flipped response is 0.04. False scores choose the rank, and close it.
So the new score is one that every lab computes alike, from a signature of each update in the certified aggregate.

| Option | Result |
|---|---|
| Private signs at the holders, as a verdict | Lost before. An honest lab can repeat itself to any bound, and a refusal also drops its data |
| A fingerprint of the signs alone | Not built. It would never pay a rescaled replay, but refuses honest labs whose signs are constant |
| The response against the aggregate's change | Not built. A lab's own share of the aggregate, 0.1 with 10 labs, exceeds the signal of 0.03 |
| **Public signs in the result, for the credit and the weight** | Chosen. No history on disk, and no wait in a round. It costs 0.5 to 2 kB per member, and a lab can forge it |

Signs of recorded runs chose the constants (seeds 2 and 3; the last three labs, against the typical one):

| Labs | Share of changed signs | Agreement | Response | Distance at lag 3 over lag 1 |
|---|---|---|---|---|
| Another language | 0.70 to 0.75 | 0 to 0.3 | 0.1 to 0.3 | 1.7 to 2.0 |
| The same under LoRA | 0.27 to 0.42 | -0.4 to -1.0 | 0.15 to 0.4 | 1.7 to 1.8 |
| Label flips | 0.53 to 0.73 | -0.6 to -2 | 0.5 to 0.6 | 1.4 to 1.5 |
| Sign flips | 0.8 to 1.0 | -1.1 and below | -0.4 to -1.0 | |
| Negated mean | 1.25 to 1.5 | -0.4 to -2.3 | 0.3 to 2.7 | |
| Noise; a replay with `noise=1` | 1.4 to 2; 0.9 to 1.2 | 0; about 0.15 | 0; 0 | 1.00 for the replay |

Wrong guesses, each found by an honest case:

- That a lab should have the typical response. Those with the most steps have 0.4 of it.
- That opposition beyond the sampling noise means something. With noise of rank 1 to 8, honest labs kept as little as 15% of their credit. The unit is now the spread between labs, which pays more late flips: 32 to 100% in four seeds.
- That few changed signs mean a replay. A slow lab with a large vocabulary kept 9%, until bytes of retrained signs counted.
- That one round's low signal is enough. With four fragments a lab kept 86%, because harm grows in every round and recovers per cycle.
- That an unpaid lab must keep its weight. With 5% of it, an ignored honest lab becomes steady, which the scores excuse.

An allowance of 0.3 on the effect of steady labs took the cost of `minority_language` from 0.091 nats to 0.000 (seed 2), and 0.003 on seed 902.
A stripe of 600 updates takes 330 to 355 ms with the signatures, and 314 to 334 without (`BenchmarkAggregateStripe`, 3 bits, three alternating runs on a loaded host).

### Before and after

The built-in model, 10 labs, uneven data and 24 rounds. Cells are early / late. **The new design pays more, and label flips now cost over 0.1 nats.** So did poison in one stripe, until [the sketches were compared](#hidden-opposition).
The seed 906 chose nothing. The rows of seed 901 precede the rule on drift and the last adjustments, for which that seed was used.

| Attack | Seed | Loss before | Paid before, % | Loss after | Paid after, % |
|---|---|---|---|---|---|
| `sign_flip` | 906 | +0.000 / +0.040 | 0 / 68.3 | +0.018 / +0.005 | 0 / 31.7 |
| `noise` | 906 | +0.006 / +0.000 | 0 / 0 | +0.011 / +0.007 | 0 / 13.3 |
| `label_flip` | 906 | +0.016 / +0.003 | 25 / 0 | +0.124 / +0.072 | 100 / 100 |
| `replay:noise=0.1` | 906 | -0.001 / +0.000 | 0 / 0 | -0.008 / -0.006 | 0 / 0 |
| `replay:noise=0.3` | 906 | -0.002 / +0.000 | 0 / 0 | +0.009 / -0.004 | 20 / 31.7 |
| `inner_product:noise=1` | 906 | -0.002 / +0.000 | 0 / 0 | +0.026 / +0.006 | 6.67 / 23.3 |
| `stripe_poison` | 906 | -0.002 / +0.000 | 0 / 0 | +0.107 / +0.011 | 100 / 100 |
| `ascent:factor=0.6` | 906 | +0.061 / +0.006 | 100 / 100 | +0.062 / +0.003 | 100 / 100 |
| `curvature` | 906 | +0.032 / +0.004 | 31.7 / 31.7 | +0.041 / +0.004 | 33.3 / 33.3 |
| `replay:factor=0.9` | 901 | +0.002 / +0.000 | 0 / 0 | +0.007 / +0.001 | 0 / 0 |
| `replay:noise=1` | 901 | +0.013 / -0.006 | 0 / 3.33 | +0.014 / -0.010 | 8.33 / 6.67 |
| `replay_aggregate:noise=1` | 901 | +0.004 / +0.000 | 0 / 0 | +0.009 / +0.020 | 100 / 100 |
| `copy:noise=0.1` | 901 | +0.002 / +0.000 | 0 / 0 | +0.014 / -0.010 | 0 / 0 |
| `mix:noise=1` | 901 | +0.005 / +0.026 | 15 / 18.3 | +0.019 / +0.030 | 100 / 100 |
| `share:noise=0.1` | 901 | +0.006 / -0.013 | 33.3 / 33.3 | +0.010 / -0.021 | 33.3 / 33.3 |
| `alie:noise=1` | 901 | +0.011 / +0.019 | 35 / 38.3 | +0.054 / +0.006 | 100 / 41.7 |
| `partial_replay` | 901 | +0.006 / -0.004 | 0 / 0 | +0.043 / -0.029 | 100 / 100 |
| `decoy` | 901 | +0.000 / +0.013 | 1.67 / 98.3 | -0.000 / +0.017 | 11.7 / 100 |
| `oppose:factor=0.6` | 901 | +0.001 / -0.012 | 1.67 / 1.67 | +0.025 / -0.022 | 100 / 100 |
| `ascent:factor=1` | 901 | +0.046 / +0.000 | 30 / 33.3 | +0.020 / +0.030 | 6.67 / 33.3 |
| `fixed_direction` | 901 | +0.000 / -0.011 | 0 / 0 | +0.010 / -0.009 | 0 / 0 |

Other runs before those adjustments: the GPT has a width of 32, 20 cycles of 8 steps and the seed 902. The forged signatures ran on 80,000 parameters, and they, the unequal labs, one lab of 100 and 600 full nodes on the seed 901.

## Hidden opposition

A signature is a public sample and a mean over the stripes, so a lab could poison the other values, or one stripe. The sketches have an unforeseeable sample in each stripe.
The anomaly now also counts the opposition that they show and the signature does not. It is the scorers' arithmetic: no format changes, nor does the aggregate.
The anomalies of 600 labs take 206 ms instead of 72 (`BenchmarkComputeAnomalyScores`, one run on a loaded host).

| Option | Result |
|---|---|
| A stripe weights its pieces by their agreement | Not built. An honest minority opposes as much as flips do, and lost 0.3 nats or more under such a rule |
| A second signature on an unforeseeable sample | Not built. It would weight the tensors as the first does and need no allowances, but changes the format |
| Cosines of the sketches with each block's magnitude | `block_poison:factor=2` cost 0.038 instead of 0.146, but `factor=1` still cost 0.094. One tensor with large values would decide every cosine |
| Cosines of their signs alone | A synthetic minority that differs in a tensor with large values was paid in 3 of 34 rounds |
| **The same, less the agreement that the typical lab has in the sketches only** | Chosen. That minority is always paid. A forged signature is found later: `inner_product:noise=1:steady=1` on 40,000 parameters costs 0.088 after 12 rounds |

The built-in model, 3 of 10 labs, 24 rounds and 4 stripes. Cells give the loss and the paid share, with the seed 1201 before and 1301 after; the latter chose nothing.

| Attack | Before | After |
|---|---|---|
| `stripe_poison` | +0.133; 100% | +0.011; 25% |
| The same with 4 fragments at 1 bit | +0.170; 100% | -0.004; 26% |
| `sign_flip:steady=1`, 80,000 parameters | +0.155; 100% | +0.035; 17% |
| `inner_product:noise=1:steady=1`, the same | +0.177; 100% | +0.003; 0% |
| `sign_flip:steady=1`, 160,000 parameters, 4 fragments at 1 bit, 16 rounds | Not run | **+0.114; 100%** |
| `block_poison`; with 4 fragments at 1 bit | Not run | **+0.084; +0.183; 100%** |

The worst honest lab earned 99% in these runs, and 98% in four without attackers. At 1 bit a flip opposes the others in the sketches by only 0.03, which is too close to what its forged signature shows.

## What is not solved

[Reuse and inversion](reuse-and-inversion.md) have since replaced opposition, and [the scores are averaged](averaged-scores.md).

- **The signature is public.** The sketches expose a forgery only if it hides strong opposition, so not at 1 bit. On a fixed ring, holders could keep each piece for one cycle, and compare it on the next unforeseeable sample.
- **Poison in the same blocks of every stripe.** Every score is a mean over blocks, and the honest ones offset it. Only a rule per block would not be.
- **Ascent where gradients are noisy.** A lab could average its effects over several rounds.
- **A label flip is another language.** No rule can bound one and keep the other's share; release 0.4.0 chose to exclude both.
