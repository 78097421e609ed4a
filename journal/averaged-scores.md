# Averaged scores

**Problem.** The first run of the honest matrix with scores paid every lab, but the effects cost it loss: 0.053 nats for one lab of 4 with another language, and 0.124 in `one_fast_languages`. One round's median effect has a deviation
of 0.5 to 2.4, each dip cut a reputation at once, and it recovered by 3% per round. On a GPT, `ascent` was still paid for 96% of its updates, and `curvature:noise=0.5` cost 0.275 nats.

Figures are single runs of 40 rounds with the seed 12, in nats above the same labs without scores. The GPT has 10 labs, of which 3 attack from round 1.

| Rule, each row on top of the last | One of 4 with another language | Three of 10 | GPT: `curvature:noise=0.5` | Built-in: `ascent:factor=0.6`, `block_poison` |
|---|---|---|---|---|
| Before | 0.053 | 0.004 | 0.275 | 0.061, 0.086 |
| Scorers keep 0.7 of their previous scores; a higher target | 0.046 | 0.037 | 0.048 | 0.049, 0.083 |
| A target of 0.85 to 0.9 of the median, whatever the lowest third has | 0.085 | 0.033 | | 0.016, 0.106 |
| A lab with other data has the median effect, within an allowance | **0.000** | **0.000** | | 0.047, 0.163 |
| The target is again at most the lowest third's | | | 0.23 to 0.27; 0.050 from round 5 | 0.056, 0.086 |

- **The average needs no state.** A scorer reads its previous scores from its own update. Alone it changed nothing on the built-in model.
- **A higher target helps attackers too.** False scores lift three labs above the honest ones, whose reputations then fell to 0.25. So no more than a third of the weight can have a deficit, and gradient ascent on the built-in model stays near 0.05.
- **A wrong guess:** that the target could be the lowest third's effect alone. It seemed to gain 0.03 nats on every attack, but had made the baseline worse. The baseline of the matrix now has no scores.
- **A new lab may have other data.** Without an allowance, one first score cut a minority to 0.35 for 20 rounds. With it, `curvature` from round 1 has one more round, and its first steps do lasting damage.
- **The allowance reaches 0, if the median is below that.** With four languages every effect is negative, and two honest labs fell to 0.08 (seed 101).
- **A forged signature gets the allowance too,** so a negative response, which no lab can forge, cancels it.

## Credit

Ascent builds harm in the first rounds, and lost it as soon as the effects became noisy. Replays of the recorded scores give the paid share of `ascent` at 0.3 and 0.6 on the GPT:

| Tolerance; recovery while the median has a shortfall | Paid, % | Largest honest harm (128 stops the credit) |
|---|---|---|
| 0.6 to 0.25; full | 100, 90 | 30 |
| 0.25; full | 92, 88 | 40 |
| 0.25; none | 27, 0 | 48 |
| 0.4 to 0.125; 4 per cycle | 50, 20 | 50 |
| 0.25 to 0.125; 4 per cycle | 20, 1 | 57 |

Without any recovery, false scores would turn every chance shortfall of an honest lab into lasting harm. The fourth row paid 16% of `ascent` in a full run, at no loss.
With four fragments it let false scores take 48% of an honest lab's credit (seed 1502), because harm grew in every round and recovered per cycle. **The final rule** spreads the growth over the cycle too, and has a tolerance of 0.5 to 0.125.
That lowers the lab's harm from 239 to 35, and pays 22% of `ascent` in the replay. Poison in one fragment that only the effect shows is now offset by the others.
