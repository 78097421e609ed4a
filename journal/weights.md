# Weights for unequal labs

## Problem

Five labs took 128, 16, 16, 16 and 16 steps per round through real nodes. The network ended at 1.956 nats, and the fast lab alone at 1.684. Its norm was three times
the others', so the aggregate clipped it to 35%, and all five earned the same. With the weights 8, 1, 1, 1, 1 the same run ends at 1.660.

## A better default without weights: none found

A floating-point model of the aggregate trained a Llama of 127,000 parameters with those five labs, without the audit (seeds 1 and 2). The attacker is one slow
lab that publishes the negated mean at the largest norm that is not clipped.

| Rule | Honest | One attacker of five |
|---|---|---|
| Version 2 | 1.72, 1.73 | 1.81, 1.82 |
| No penalty and no limit on the gain | 1.67, 1.70 | |
| That, and a piece bound of 2 references | 1.64, 1.64 | 46, 55 |
| That, and a bound of 4 | 1.61, 1.62 | 1,226, 1,498 |
| A bound of 4 with the limit on the gain, so only the direction changes | 1.61, 1.62 | 200, 217 |
| Outer rate 1.4; momentum 0.7 | 1.86, 2.00; 1.71, 1.77 | |
| Plain mean | 1.60, 1.62 | |
| **Weights** | 1.61, 1.60 | |

*Wrong guess:* that a fast lab could keep its share of the direction if the size of the step stayed bounded. It is the share that an attacker needs. A large
honest update and a scaled one differ only in who sent it, and the roster is the only place that says so. So the default stays, and the network instead
tells a clipped lab, and proposes weights.

## Arithmetic

The kernels multiply 16-bit coefficients. Each is now scaled by its lab's weight relative to the largest accepted one, and rounded to the nearest integer. Equal weights
therefore give the bytes of version 2, whose constant hash is still tested. A coefficient is about 4,000, so a ratio of 10,000 would round light labs to zero: that is why
a weight is at most 1,000. Dividing by the exact sum of the shares overflowed 64 bits on paper, so the divisor is a whole number and the gain carries the remainder.

The reference key is still found bit by bit, but the comparison masks are multiplied by the weights, two rows at a time. `update-bits.md` has the timings.

**The gain was wrong at first.** It discounts pieces below half of the reference mass as nearly empty, and slow labs are that small by right. The step grew by about an eighth.
The expected mass is now proportional to the weight, up to the reference weight.

| One fast lab of five, 2 bits, tuning text | Before | After | Weighted float32 mean |
|---|---|---|---|
| 119,000 parameters | 1.621 | 1.602 | 1.591 |
| 1M parameters | 1.672 | 1.587 | 1.580 |

The small model nearly hid it. The floating-point study that chose the design had the same gain, and showed a tie.

**The outer step is too large for a network that is mostly one lab.** At 1M parameters even the plain weighted mean ends 0.03 above that lab alone on the tuning text.
A rate of 0.7 gives 1.509 against 1.587, and gains 0.05 on three new seeds too. With 16 log-normal labs it loses 0.02 to 0.09, so at first the docs only advised it.
The held-out seed 511 then ended 0.046 above the lab alone, and 1.1% above the weighted mean. The commands now choose 0.7 if one lab has over half of the weight: on the seeds
512 and 513 the network ends 0.060 and 0.044 below the lab alone. The boundary of a half lies between the measured shares of a quarter and two thirds, and is itself not measured.

**A scaled step needs over a third of the weight.** Below that no honest lab bounds its size, and one faulty lab could destroy the model while the others are offline.

**Step counts travel in the sealed payload,** and come back in the aggregate with each lab's clipping. A field in the header would need a new signed format, and tables do not keep
headers. This way every node that applies a round has the figures, light ones too, for 5 bytes per member.

**A member with weight 0 stays eligible, and only its header is invalid.** Treating it as banned was the smaller change, but evidence against it would never have been punished.

## The audit

Thresholds were chosen on the tuning texts and seeds 1 and 2. The first held-out matrix (seeds 301 to 303 and 401 to 403) then showed the faults marked \*. Their cases
ran again on seeds 304, 305, 402 and 404, which showed the faults marked \*\*. Those fixes were checked on the same seeds and one more run, so they are not held out. A large group has a fifth of the weight.

| Fault | Change | Before | After |
|---|---|---|---|
| A lone language is `opposed` | A lab that repeats its last update, and is not a mirror image, is exempt unless a large group is | 8 of 40 lost among 16 labs | 0 |
| \* It has no signal, or is a `replay` | The same exemption, for a lab that has never agreed with the others | 11 of 40 among 32 labs; 6 or 7 of 40 with LoRA | 0; 0 |
| \* Three lone languages among ten are `outlier`s | The group must agree within itself | 69 of 400 at 1M parameters | 0 |
| \* 24 light attackers dilute the signal of 16 honest labs | References count weight, up to a sixteenth each | 35 of 102,400 | 3 |
| Rounds 3 and 4 give false `no_signal` | First-round updates leave the references | 2 of 144 | At most 1 |
| Label flips with 33% of the weight pass | A second form of conflict, below -0.12 | +0.10 to +0.24 nats | +0.02 to +0.05 |
| \* That form caught an honest lab beside the attackers | It refuses only below -0.06 | 4 of 30 | 0 on a new seed |
| \*\* It also caught lone and minority languages at 1M parameters | No conflict with a median signal above 10, or 20 while the majority agrees | 33 of 800 | 0, and 0 of 400 on seed 306 |
| \*\* A heavy lab's late noisy replay passed as rare data | A lab that once did not repeat itself has common data | +0.072 | -0.001 |
| Late sign flips pass as targeted | Not if a large group mirrors the growth | +0.025 (30% of equal labs), +0.068, +0.083 | +0.010, +0.033, 0.000 |

Honest lone labs had a cosine of 0.57 to 0.90 to their previous update, and sign flippers on shared data 0.20 to 0.49. A lab that flips the sign of a language that only it has
is not detected, before or after.

*Wrong guesses:*

- That unweighted references would do, because a weighted signal can rest on a few cosines. The cap is the compromise.
- That the second form of conflict was safe, because no honest group reached it on the small models. At 1M parameters three did. The signal separates them in every recorded run,
  but its bound of 10 lies between 8.3 and 11.4, and rests on two models. `conflict_check` remains the audit's weakest rule.
- That 30% stood for "under a third". With 13 of 40 equal labs, the earlier conflict check lost 0.168 to label flips, against 0.012 with 12.
- That few large attackers were much stronger: every attack cost 0.1. So did no attack, since they took 108 steps on one small shard. They now have data in proportion
  to their compute. A weight should likewise not exceed what a lab's data is worth.

## The held-out runs

Both matrices ran again on the seeds 501 to 525, at 3 bits. The honest one excluded nothing. The attacks found two faults, both only with a few large attackers.

**Label flippers came back every sixth round.** They were excluded for four rounds, the model recovered, and they were accepted for two more until the conflict showed.

| Built-in model, 3 large labs | IID, early | IID, late | Non-IID, early | Non-IID, late |
|---|---|---|---|---|
| Seed 501, a minimum of 3 rounds | +0.009 | +0.042 | +0.065 | +0.033 |
| Seed 502, a minimum of 3, then 12, then 48 | -0.001 | +0.001 | -0.006 | +0.002 |
| Seed 503, the same | +0.037 | +0.003 | -0.002 | +0.002 |

The loss is that of the last five rounds, so it depends on where in the cycle a run ends. An honest group that is taken for flippers twice now loses more rounds. No run of the honest matrix had even one exclusion.

**Two large sign flippers ruined the GPT.** They take 36 steps and the others 8, so in round 2 their direction was -0.7 to -0.9 against a typical 2.0, and the bound was half of that. Or they passed as
targeted once the others' agreement had faded. After one accepted update the momentum follows them, which exempted them. The growth check was off because their own cosines cancel the mean, and the
conflict check because their signal of 100 to 700 is that of a language.

| Rule | Seed 521 | 522 | 523 | 524, held out | 525, held out |
|---|---|---|---|---|---|
| Before | +0.122 | +0.288 | +1.022 | | |
| A lab with three opposed updates in a row is not targeted | +0.020 | +0.288 | +1.022 | | |
| That, and a direction below -0.45 is opposed at any typical value and momentum | | +0.030 | +0.091 | 0.000 | +0.085 |

The lowest direction of an honest lab in seven runs with lone, minority and unequal labs was -0.27. With both rules, the honest matrix lost none of 9,200 updates on seed 514. The built-in model
lost none on seed 503, which includes non-IID data and the victim of `oppose:factor=0.6`. That attack did not run again on the GPT for all four coalitions.
On seed 525 the loss equals the baseline's in round 20, and then stops falling.

*Wrong guesses:*

- That one seed per cell shows an attack's cost. The earlier matrix had +0.008 for this cell, at 2 bits and before the last change to the conflict check. Seed 521 alone led to a fix that changed nothing on the next two seeds.
- That clipping causes the loss spikes of 16 log-normal labs on four texts. Without piece and block clipping, seed 511 has the same spike in round 39, and ends at +4.0% instead of +4.7%.

**The cost of a run.** Matrix products were three quarters of a step of the GPT, at 65 GFLOP/s under MKL on an AMD core. oneDNN in float32 took the step from 32 to 23 ms, and bfloat16 autocast to 19.

## What is not fixed

The variants below ran on the tuning text and seed 1, and none is in the product.

- **Sign flips once the typical agreement is near 0.** The direction check is then off or the flippers look targeted, and a third of the weight turns the growth check off. That check needs another way to
  tell them from honest labs whose weights have stopped growing.
- **Label flips on the built-in model of 340,000 parameters** cost 0.122. The flippers' agreement is -0.07 against a typical 0.05, and four honest labs on Chinese have -0.05 against 0.06.
  Lowering `minMajorityAgreement` from 0.08 to 0.03 gives 0.041. But single nodes then refuse those honest labs 100 times instead of 40, although no update was excluded in that run.
- **A scale of 1.3** cost the GPT of 1M parameters 0.076 on three seeds at 2 bits, and -0.023, +0.037, +0.036 at 3 bits. The attackers move the median norm by a few percent, and that model's step is
  already too large. A limit at a lower quantile would let attackers shrink the step instead, and hurt unequal labs without weights; it was not run.
- **A language with a few percent of the weight** is learned worse than under a plain mean, although all its updates count: 3.26 against 2.95, as the mean over four texts with
  three lone labs among 32 and the small model. The clipping of its pieces is the whole cause:

| Three lone labs among 16, small model | Loss above DiLoCo |
|---|---|
| The present rule | +4.4% |
| No penalty beyond the bound | +1.9% |
| No clipping of pieces; and a block bound 16 times as wide | -0.1%; -0.1% |
| A shared bound: the largest, up to 4 references, at which the weighted excess over the reference is at most a quarter of F references | +0.6% |

The shared bound gives a third of the weight no more total norm than it has now, but gives one light attacker far more. It changes the model hash of nearly every round, and no attack has run against it.
