# Scores of unequal labs with several languages

**Problem.** Harder honest runs than [the rules](reuse-and-inversion.md) had seen left a lab under 97% of its credit in 4 of 16. Three more reached a harm of 100 to 124, where 128 stops the credit.
They train a GPT, mostly with four languages and log-normal speeds, for up to 90 cycles (seeds 201 to 217, one run each). They add 4 fragments at 1 bit, pauses, a late start, an epoch of 32 steps, Adam's first beta at 0.95 to 0.98, or an outer momentum of 0.8 and 0.9.

| Honest lab | Cause | Change | Before | After |
|---|---|---|---|---|
| Takes one step per round | Its momentum responds so late that it opposes the others: an inversion | Inversion needs 0.6 of the typical change | Paid 75% | 100% |
| Misses every fourth round | Each pause restarted its average from one noisy effect | The average restarts from the median | Paid 96% | 100% |
| Has 46% of the weight, and an epoch of 32 steps | It sets the typical values, so it never has the profile of other data | Over a third of the weight counts as steady | Paid 92% and 87% | 100% in both |
| Lags behind a faster lab with its language | Reuse in the first cycles, while the typical agreement is low | The tolerance is also its squared persistence | Harm 124 | 64 |
| Has a language that the model ignores | Its drift exceeds 3 while it slows down: a replay | The bound is 4.5 | Harm 120 | 0 |

The last two rows score recorded signatures again. Six runs on new seeds (301 to 306) paid every update, at a harm of at most 64. They preceded the last form of the tolerance, and some the third row.
Three on the final rule (401 to 403) paid every update but one: the worst lab earned 98%.

## Costs

The third row has since been [removed](allowances.md#the-heavy-lab-removed).

- The heavy lab overfits, so its lowered reputation had helped: the held-out loss is now 5.03 instead of 4.52, and 6.07 instead of 4.96. A steady poisoner with over a third of the weight gets the same allowance.
- A flip by a lab that changes under 0.6 times as much as the typical one has no inversion. Its response still counts.
- `oppose:factor=0.6` on the built-in model is paid for 3% instead of 0%.
- Late label flips with 4 fragments at 1 bit cost 0.063 nats instead of 0.006, and are paid for 100% instead of 79% (seed 1503). The change that causes this was not isolated.

## Tolerances of reuse that lost

| Square of | Result |
|---|---|
| The typical lab's cosine to its nearest peer | Attackers choose that peer. It paid all of `mix:noise=1` on a GPT |
| The cosine to the source's current update | A lagging lab still reached 128 |
| The persistence alone | Paid 25% of `replay_aggregate:noise=1`. So a persistence below the typical one counts less |
| Three quarters of the persistence | A synthetic lagging lab lost its credit |

## What remains

Reuse in a run's first cycles can still cost a round. Single rounds of hidden opposition (a lab alone with its language) and reversal (a heavy lab that oscillates) reach a harm of 64. Two in a row would cost a round's credit.
