# Allowances for other data

**Problem.** A scorer raises the effect of a lab that looks like one with other data ([averaged scores](averaged-scores.md)). Two further cases got that allowance without such a profile: a new lab, and one with over a third of the weight.
Poison from round 1 cost a GPT up to 0.27 nats, flips with a forged signature 0.24, and label flips 0.12. The target is 0.05.

PyTorch figures are single runs of 40 rounds with the seed 12. Those of the built-in model are means of the seeds 2 and 3, with 3 attackers among 10 labs. Other seeds measured [the result](matrices-0.5.0.md).

## The heavy lab: removed

Six labs with log-normal speeds and four languages each repeat 32 batches. The fastest has 46% of the weight, and overfits. Cells give the held-out loss, and the worst lab's credit.

| Rule | Seed 12 | Seed 13 | Seed 14 |
|---|---|---|---|
| Over a third of the weight counts as steady | 4.55; 100% | 4.92; 100% | 4.55; 100% |
| **No special case** | 4.38; 100% | 4.58; **95%** | 4.30; 100% |
| Each lab's change is compared with the median of the others only | 4.41; 95% | | |

The seeds 13 and 14 ran with both changes below, the penalty included, in either row.

**A wrong guess** had justified the case: that the lab is steady, and cannot show it because it sets the typical values. The third row tests that, and pays it less. The lab does raise the others' loss.
So its credit can stop for some rounds, which misses the target of 97%. A new batch order in each epoch avoids that.

## The new lab: replaced by a rule

A new lab's first update had the median effect, and the moving average carried that for three more rounds. Now its whole cost counts as steady, so its effect is raised to at most 0.

| Rule | GPT, `curvature:noise=0.5` from round 1 | One of 4 with another language: loss; lowest reputation |
|---|---|---|
| Before | +0.237 | 1.814; 1.00 |
| No allowance | +0.069 | 1.818; 0.84 |
| The same, and reputations recover three times as fast | +0.100 | Not run |
| **The first cost counts as steady** | **+0.060** | 1.814; 1.00 |

On the seed 4103, which chose nothing, the attack cost 0.143 instead of 0.229.

**It has a cost, which a later seed showed.** The old allowance also covered the first rounds, in which the tolerance is smallest. [False scores](bugs/bug-false-scores-cost-honest-credit.md) now took credit from a slow honest lab on 2 of 31 seeds, instead of none.

## Opposition with a negative response: lost

A flip opposes the scorer and has a negative response, and the sketches measure both on a sample that no lab can forge. So the scorer subtracted a multiple of their product from the effect.
The commit "model: try a penalty for opposition with a negative response" has the second row.

| Penalty, in typical magnitudes | `sign_flip:steady=4` | With 4 fragments at 1 bit | Honest `one_fast_languages` |
|---|---|---|---|
| None | 0.225 | 0.243 (seed 2) | 3.19 |
| Up to 8, from a response of 0 | 0.056 | 0.126 (seed 2) | **3.61**; a lab's reputation fell to 0.09 |
| Up to 12, from -0.15, and less steep | 0.077 | 0.212 | Not run |
| The same, sharing its threshold with the allowance | 0.203 | 0.235 | 3.19 |

A slow lab that is alone with its language has a response of 0 to 0.3, and reached -0.1 once. A forged flip has -0.2. No threshold that spares the former lowered the worst case, and `trend_flip:factor=4:steady=4` cost 0.128 under all of them.

## What stands in the way

Two changes that no network could use show what the effect can do at best. Pure noise without any scores costs 0.068, because it dilutes the step.

| Built-in model | `label_flip` | `ascent:factor=0.6` | `sign_flip:steady=1` | `trend_flip` | `block_poison` | `curvature:noise=0.5` |
|---|---|---|---|---|---|---|
| Before these changes | 0.113 | 0.059 | 0.095 | 0.093 | 0.084 | 0.077 |
| No lab gets an allowance | 0.038 | 0.059 | 0.094 | 0.092 | 0.084 | 0.080 |
| The attackers give no false scores | 0.113 | 0.059 | 0.095 | 0.094 | 0.084 | 0.077 |
| Both | 0.012 | 0.023 | 0.042 | 0.072 | 0.079 | 0.086 |

- **Label flips** are honest training on other data, and only the allowance protects them. Their effect is about -1, and honest languages have reached -2.3, so no bound separates the two. Either half of the allowance alone leaves 0.113.
  Lifting a lab to one magnitude below the median gives 0.100. Release 0.4.0 told them apart by [the norms of single blocks](bugs/bug-minority-language-excluded.md), which the sketches sum away and an attacker can scale.
- **The other attacks** lower the effect by about as much as it varies between honest labs. A tolerance of 0 instead of 0.25 gains at most 0.02 without false scores. A block bound of 2 instead of 4 typical norms gains nothing.
- **First forged updates** are paid because a round's credit follows the scores of the round before. Crediting each update a cycle later would stop rescaled replays and copies at once.
  That changes the ledger, the API and the verifier, and was not built.
