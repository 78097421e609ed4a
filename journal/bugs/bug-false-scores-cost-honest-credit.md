# Attackers who give false scores can cost an honest lab credit

Status: fixed

**Found by** a model-run developer, in the first run of the whole attack matrix with unequal labs.

**Symptom.** Seven unequal labs train the built-in model. Three attackers with just under a third of the weight give false scores, and publish updates without an effect: `scale:factor=0.01` or `fixed_direction`.
In 8 of 20 runs of 24 rounds an honest lab earned under 97% of its credit, and down to 67% (seeds 3 and 5 to 13).

**Cause.** A scorer divides each effect by the median magnitude of the others' effects. Without the scorer, the attackers have up to 40% of the weight, so that median was the smallest honest magnitude.
The noise of an honest effect then reached -63 units.

**Partial fix.** The unit is at least half of the magnitude that over a third of the weight reaches.

| Lower bound of the unit | Runs under 97%, of 20 | Worst lab |
|---|---|---|
| None | 8 | 67% |
| **That bound, for every kind of score** | 3 | 79% |
| For the effect only | 1 | 71% |

Two of the three are of the seed 3, which was included because it had failed under that rule. The whole magnitude as the bound did no better in 16 other runs.

**What remained.** With uneven data, an honest lab's update can raise most other labs' loss for several rounds. A useless update has the effect 0, and false scores lift it. The honest lab then falls short of the typical effect.

Likewise, `targeted_scores` from round 1 took credit from the slowest of 10 equal-weight labs, whose effect is near 0: it earned 50% in 24 rounds on the seed 4201, and 75% in 12 rounds on one of the seeds 20 to 49.
**That is a cost of [the rule for new labs](../allowances.md#the-new-lab-replaced-by-a-rule).** With their earlier allowance, none of these 31 seeds lost credit.

**Fix.** An effect adds harm only if it is negative while the typical one is clearly positive ([honest credit](../honest-credit.md#effects)). No lab lost credit in 72 such runs on new seeds. Its reputation can still fall.

**Tests.** `TestUselessUpdatesOfAThirdOfTheWeightCostNoHonestCredit` and `TestFalseScoresAimedAtANewLabCostItNoCredit`.

**Cost.** A mild gradient ascent on a GPT is always paid, instead of in 9 to 29% of the rounds.
