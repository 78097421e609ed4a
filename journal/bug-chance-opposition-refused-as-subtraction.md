# An honest update that opposed an earlier one by chance was refused as `subtraction`

Status: fixed

**Found by** a model-run tester, who saw 4 of about 670 honest updates of a small MLP refused on real nodes, as `mixture` and `subtraction`.

**Cause.** The gradients of such a model have few dimensions, so independent updates have cosines of 0.08 rms, against 0.03 on the built-in model. The lowest cosine to 200 earlier updates then often
passes the bound. The check only required that all sources together explain that opposition.

**Fix.** The source must explain it beyond the others: the partial cosine, after a fit to the other sources, must be 0.2 above the typical one too. A subtracted update has a part that no other source has.
Refused updates are not in that fit, or a colluder's copy of the source would hide the subtraction. The rule only removes refusals, and is computed only in a round that has one.

**Attempts.** Four to seven honest labs trained MLPs of 2,000 to 4,600 parameters for 30 rounds, with random optimizers, rates, batches and steps. The rules were compared on the recorded statistics of about 400 such runs, and of `oppose:factor=0.6`.
Cells count the refusals by single nodes.

| Further condition | Honest MLPs | Attack on the built-in model, 4 to 16 labs | Attack on the GPT |
|---|---|---|---|
| None | 345 | 6,136 | 1,912 |
| The partial cosine is above 0.2 | 167 | 6,134 | 1,887 |
| Its square is above half of the cosine's | 124 | 6,090 | 1,706 |
| **It is 0.2 above the typical one** | 76 | 6,132 | 1,807 |
| The same, with the last two momenta in the fit | 58 | 6,128 | 1,543 |

A bound of several times the rms cosine of the innovations would disable the check on the GPT, where that is 0.37.

**Result.** In 538 other runs, the updates lost as `subtraction` fell from 12 to 0 of 60,240 with several outputs, and from 74 to 31 of 20,370 with one. [Those 31 remain](bug-low-rank-updates-refused.md).
Four of the worst runs lost 14 and 8 of 720 updates to it on real nodes. `oppose:factor=0.6` is paid at most 2 percentage points more often in the [attack matrices](../docs/threat-model.md#measured-results).

**Tests.** `TestChanceOppositionOfLowRankUpdatesIsNoSubtraction` fails without the fix. `TestRefusedCopyOfTheSourceDoesNotHideASubtraction` fails with refused updates in the fit.
