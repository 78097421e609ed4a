# Reputation, and what it replaces of the audit

**Problem.** Three of ten labs that mixed gradient ascent into real training were always accepted and paid, and cost a GPT up to 0.27 nats. No check on a single update can
tell it from training, because only a lab has a gradient. [The protocol](../docs/protocol.md#standings) specifies the result. Losses below are in nats above the honest labs alone, from one run each.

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

## The audit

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

So the statistical checks stay. Three things are deleted:

- The bound on the norm across labs, which refused honest labs and which the aggregate does not need.
- The logs of sign digests and of averaged digests. `update_bits` is fixed, and the fingerprint now covers a piece without trained values.
- The digests of version 1. An update that only a deleted log identified can be paid once more.

## Honest labs, and 1 bit

Ten labs, 24 rounds of 8 steps, seed 701. In `gpt`, `minority_language`, `minority_lora`, `lone_lora` and `uneven_steps`, all 1,200 updates were accepted and paid.
The scores change the loss of `gpt` by +0.001, and that of `minority_language` by **+0.044**, because the minority loses some reputation; it was +0.017 in a run of 40 rounds of 16 steps.
At 1 bit, `ascent:factor=0.6` was always paid, and ended 0.106 below the seven honest labs alone, which lost 1 of 168 updates.

## What to try next

False scores work through the noise of one lab's score. A lab could average its scores over several rounds, or take the response against the change of the aggregate, which all labs share. Neither was run.
A label flip has the effect and the response of another language, so deleting `outlier` means paying it.
