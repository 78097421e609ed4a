# Honest credit before catching a cheater

**Problem.** Testers found honest labs unpaid without any attacker: beside a heavy lab, with sparse updates, at low rates and after a rollback. Constants and partial replays were always paid.
Where a cheater cannot be told from an honest lab, the honest lab is now paid.

Figures are of the built-in model on the seeds 1 to 16, and of PyTorch models on the seeds 12 and 13, unless they say otherwise. [Other seeds](matrices-0.6.0.md) measured the result.

## Effects

An update like the typical one had to have the typical effect. But honest labs reach median effects of -2 to -4 for ten rounds while the typical one is near 0, and their responses are typical meanwhile.

| Rule | Runs with a lab under 97%: weights 16 and 7 x 1, of 8 | 8, 1, 1, 1, of 8 | False scores and useless updates, of 96 | GPT, `ascent` at 0.3 and 0.6: paid |
|---|---|---|---|---|
| Before | 7; down to 43% | 5 | 9; down to 54% | 29%, 9% |
| Effects add no harm | 0 | 0 | 0 | Not run |
| **Only negative ones, while the typical one is 0.5 and no lab has over a third** | 0 | 0 | 0 | 100%, 100% |

The ascent costs under 0.01 nats under either rule. The chosen rule did no measurable good beyond the second row. It keeps the credit from poison whose effect is plainly negative.

- **Not solved:** attackers with useless updates and false scores still lower honest reputations, to 0.67 on average for the worst lab with unequal weights.
- **The typical low score omits heavy labs.** Three flippers of weight 1 set the low response of a lab of weight 12, which excused them: 100% were paid, and now 1%.
- **Hidden opposition beside a heavy lab** rests on one cosine. It gave 332 of 342 chance anomalies in 12 honest runs, and cost one lab 5%. Its tolerance now comes from the light labs, and is larger there.
- **One outlier of a heavy scorer,** whose unit was near 0 by chance, gave a light lab an average effect of -7 and took its reputation. One measurement of such a scorer now counts as at most 4 units.
- **Reversal** cost a lab of `restarts` 6% while a GPT with fragments oscillated. It now spares a lab that agrees and responds as most do.

## One heavy scorer

Beside a lab with two thirds of the weight, its one measurement of the response was every bound. The table replays recorded scores of the built-in model under each rule: 660 honest light labs, most for 80 rounds, and 60 plain flippers.

| A shortfall does not count if | Unpaid honest rounds | Honest labs with over 2 | Flips paid from round 7 |
|---|---|---|---|
| Never | 44 | 9 | 4.7% |
| **Over half of the other scorers give a positive response** | 5 | 1 | 5.3% |
| The same, above 0.05 or 0.2 | 5, 11 | 1, 2 | 5.1%, 4.8% |
| Half of them do | 3 | 1 | 11% |
| All of them do | 33 | 7 | 4.8% |
| Over half do, and the heavy lab's is above -1.5 | 15 | 2 | 5.3% |

On 24 full runs with the new seeds 7201 to 7212, honest labs lost 9 rounds before and none after. Twelve single flippers were unpaid in 283 of 360 rounds, and in 294 before.

## Sparse labs with noisy labels

**A wrong guess:** that a longer window would show such a lab's weak signal. Once the model has converged, its response is about 0.2 deviations per round, which 9 rounds do not tell from noise. Only its norm explains that.
So the expected signal is divided by a power of its squared norm over the typical one. The forgers keep the size of the first round, while honest updates shrink.

| Power | Unpaid rounds of the tester's lab, of 24 | Of 36 other honest labs | Of two kinds of sparse forgers, of 144 |
|---|---|---|---|
| 0, as before | 15 | 3 | 124 |
| 1 | 2 | 2 | 65 |
| 1.5 | Not run | 1 | 50 |
| **2** | 0 | 0 | 44 |

Exempting a lab whose divided share is under an eighth paid the honest labs too, but also 89 of the tester's 90 forgeries.

## A still model

Runs of a linear model in which an accepted update of a fixed batch order was unpaid, at 9 rates from 1e-5 to 2e-3 with 6 seeds each:

| The model is still up to a root mean square of | Runs, of 54 |
|---|---|
| Never | 30 |
| 0.00003 | 16 |
| 0.0001 | 3 |
| **0.0002** | 1 of 80 on new seeds, just above the limit |

The limit is absolute, because a lab's node compares signatures and not weights. It presumes weights of about 0.01 to 1.

## Signatures

| Option for untouched blocks | Verdict |
|---|---|
| Random signs | A sparse lab would look like noise, and a sparse constant like new work. Not built |
| A mask | 12% more bytes, and concurrent tiles would share bytes. Not built |
| **The byte 0; eight negative values become 1** | No bytes. One sign in about 2,000 is wrong |

A sample misses a constant outside it, and has too few signs per stripe to show a partial replay at 600 labs. So each piece has a hash of all its signs. `partial_replay` fell from 100% paid to 0%.
Aggregating 600 pieces took 27.9 instead of 26.6 ms at 1 bit, and 35.2 instead of 36.9 at 3 bits. The anomalies of 600 labs take 274 instead of 237 ms. Each is one run on a busy machine.

**A wrong guess:** that rescaling changes no sign. The encoder draws the signs of a block's padding from its magnitude, so `fixed_direction` had a few new ones in each round, and 32% was paid. The hash omits the padding.

## Repetitions

Training on the same batches moves ever further from its earlier updates, and noisy replays do not. A run of near repetitions is spared if its ends are at least 1.2 mean steps apart, and 0.7 of what a random walk would give.

- **A wrong guess:** that only training drifts. A replay can [flip two more signs per cycle](bugs/bug-drifting-replay-paid.md), so a tiny drift spares no lab while most respond clearly.
- **One step shows no drift.** Counting it cost nothing with one fragment, and the credit with four, each of which has a first step. It is spared unless the lab lacks the others' response.
- **A drifting lab is not compared with other labs' updates,** because a copy of its last one would frame it. That is the likely reason why one of three `steady_ascent` colluders is now always paid, at 0.12 instead of 0.07 nats with unequal weights.
  Ending the exemption where most labs respond clearly changed nothing.
- **The limit** is one or two changed signs per cycle. Some updates then have exactly the signs of the last, as a rescaled replay has, and such labs earned 25 to 98%.
- **Noisy replays of 5 or more updates in turn** are paid late in training, as before. They look like a lab with epochs of that length, whose drift needs a longer history. An index of all sign hashes would find only those without any noise.

## Predictions

| A lab is spared from reuse if | The victim of `preempt` | `mix:noise=1` paid | Replayed aggregates paid |
|---|---|---|---|
| Its innovation responds as the others' do | Paid | 52 to 100% | Up to 100% |
| Current updates explain a part that its sources do not | Paid | 0 to 10% | Up to 77% |
| The same, beyond the peers' previous updates and the majority | Paid | 0 to 5% | Up to 59%, with 16 labs |
| **The same, for sources that resemble it more than the majority does** | Paid | 0 to 1% | Up to 7% |
| The same, and twice the tolerance | Paid | 0 to 1% | Up to 53%; weak subtractions 64 to 100% |

## Forged signatures: lost

Only the responses from the sketches are hard to forge. Judging them by the median, and not by the high score, lowered `sign_flip:steady=8` from 0.21 to 0.14 nats, and from 0.44 to 0.21 with unequal weights. But 59 to 80% was still paid,
`sign_flip:steady=1` and `trend_flip` hardly changed, and false scores can push a median below the honest one. It was not kept.

A second signature on a sample drawn after the headers was not built. A flip shows in its change from the previous update, which needs one sample in two rounds, and the second of them knows it.
Within one round the sketches are that sample already. They show the opposition, which a lab with other data has too.

## The settings of fragments

`result_bits` is [4](bugs/bug-narrow-result-drops-light-labs.md). Cells give the loss above DiLoCo with the same outer step, on the tuning texts.

| Outer momentum | `gpt` | `restarts` | `step_decay` | `minority_lora` |
|---|---|---|---|---|
| 0.7, as in 0.5.0 | 6.0% | 8.1% | 7.6% | 5.1% |
| 0.6 | 4.2% | 4.2% | 4.8% | 5.6% |
| **0.5, as without fragments** | 2.6% | 2.6% | 3.3% | 5.8% |

The gaps are nearly the same without scores. On [a model of 10.8M parameters](fragment-training.md), 0.7 had been 1.6% better than 0.5, so a large model may lose that much.
