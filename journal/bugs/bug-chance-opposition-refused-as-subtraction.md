# An honest update that opposes an earlier one by chance is refused as `subtraction`

Status: fixed

**Fixed by** the [exact audit](../reputation.md#the-audit), which has no such check. `TestUnusualHonestLabsAreAcceptedAndPaid` replaces the tests below, and the rest of this entry describes the earlier audit.

**Found by** a model-run tester, who saw 4 of about 670 honest updates of a small MLP refused on real nodes, as `mixture` and `subtraction`.

**Cause.** The gradients of such a model have few dimensions, so independent updates have cosines of 0.08 rms, against 0.03 on the built-in model. The lowest cosine to 200 earlier updates then often
passes the bound. The check only requires that all sources together explain that opposition.

**Reverted fix.** The source had to explain it beyond the others: the partial cosine, after a fit to the other sources, had to be 0.2 above the typical one too.
That rule [paid attackers who subtract a mean of updates](bug-averaged-subtraction-paid.md), and so did a variant of it, less often.

**Attempts.** Four to seven honest labs trained MLPs of 2,000 to 4,600 parameters for 30 rounds, with random optimizers, rates, batches and steps. The rules were compared on the recorded statistics of about 400 such runs, and of `oppose:factor=0.6`.
Cells count the refusals by single nodes.

| Further condition | Honest MLPs | Attack on the built-in model, 4 to 16 labs | Attack on the GPT |
|---|---|---|---|
| None | 345 | 6,136 | 1,912 |
| The partial cosine is above 0.2 | 167 | 6,134 | 1,887 |
| Its square is above half of the cosine's | 124 | 6,090 | 1,706 |
| It is 0.2 above the typical one (the reverted fix) | 76 | 6,132 | 1,807 |
| The same, with the last two momenta in the fit | 58 | 6,128 | 1,543 |

A bound of several times the rms cosine of the innovations would disable the check on the GPT, where that is 0.37.

**Frequency.** In 538 other runs, `subtraction` excludes 12 of 60,240 honest updates with several outputs, and 74 of 20,370 with one. Under the reverted fix it excluded 0 and 31.
Four of the worst runs lose 14 of 720 updates to it on real nodes (8 under that fix). [Other checks](bug-low-rank-updates-refused.md) refuse such updates too.

**Test.** `TestChanceOppositionOfLowRankUpdatesIsNoSubtraction` is expected to fail.
