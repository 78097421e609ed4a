# Attackers who subtract the mean of several labs' updates are paid

Status: merged into [an open entry](bug-subtle-poison-paid.md) with the same cause

[Reuse](../reuse-and-inversion.md#reuse) stops the credit of `oppose_mean` at a factor of 1. At 0.6 it pays under 10% with 10 labs, but 88% with 16 (one seed), and at 0.3 a subtraction of one lab is paid too.
The case `subtraction of a mean` of `TestSubtlePoisonIsNotPaid` replaces the test below, and the rest of this entry describes the earlier audit.

**Found by** a model-run developer, on real nodes, in the runs for [another bug](bug-averaged-subtraction-paid.md), which describes the workload.

**Symptom.** Three of ten labs subtract the mean of four labs' previous updates from their own, at 0.6 times its norm. They were paid for 146 of 150 updates, and the loss was 0.083 and 0.090 nats higher
than without the attack (two seeds). With the mean of two labs, 64 of 225 were paid. With one update of a lab whose text is in upper case, 83 of 150 were. No honest update was excluded.

**Likely cause.** `subtraction` bounds the cosine to a single source. The cosine to each of n independent updates is that to their mean divided by the square root of n, so it stays within the gap of 0.2.

**Attempts.** Each adds a statistic to `subtraction`: the lowest cosine to a nonnegative combination of other labs' accepted updates of the last 2 rounds, by least squares on their samples.
An update is refused if that is a gap below the typical one. None is in the code.

1. **Centered:** each source's typical cosine is subtracted first. Traces ruled it out: honest labs with another language had medians of 0.18 to 0.44 below the typical value, and the attackers 0.24 to 0.44.
2. **Plain,** with a gap of 0.2. Labs that have not shown common data are exempt.
3. **Projected:** the lab's 2 newest accepted updates are first projected out of the update and the sources, without renormalizing. No lab is exempt.

The runs use `jinhollow matrix-server`, and each case of the character MLP has one seed, which also served to choose the gaps. Attack rows count the paid updates. A ramp raises the factor over 15 rounds.

| Case | 0532797 | Plain | Projected, gap 0.15 | Projected, gap 0.25 |
|---|---|---|---|---|
| Mean of 4 labs, factor 0.6, of 75 | 75 | 0 | 0 | 0 |
| The same with a ramp, of 105 | 103 | | 25 | 55 |
| A lab in upper case, factor 0.6, of 75 | 49 | 0 | | 0 |
| The same at 0.3 | 74 | | 0 | 74 |
| The same at 0.2 | 75 | 75 | 75 | 75 |
| There, refused updates of the honest victim, of 30 | 0 | **13** | 0 | 0 |
| No attack, 2 or 10 languages: refused updates | 0 of 800 | 0 of 800 | 0 of 800 | 0 of 800 |
| No attack, 3 labs with one or three other languages | 0 of 800 | | 0 of 800 | 0 of 800 |
| No attack, 33 runs of [tiny MLPs](bug-chance-opposition-refused-as-subtraction.md): refused updates, of 4,950 | 7 | 11 | **31** | 10 |
| 32 further such runs, of 4,890 | 3 | | | 5 |

The tiny MLPs omit 15 drawn configurations with a single class, whose gradient is zero.

The plain form lets a weak attack exclude its victim, which opposes the sum of the attackers' accepted updates more than each of them opposes it. The projection removed that in these runs.
With the gap of 0.25, real nodes paid 0 of 75 subtractions of 4 labs on another seed, and excluded none of 225 honest updates. The test below then passes, and the package's other tests are unchanged.

**Why the projected form is not adopted.** It refused 15 honest updates of tiny MLPs instead of 10. An accepted forged update hides part of the next one, so it does not fix [the related bug](bug-subtracted-lab-loses-credit.md) in every case.
It was not measured on the built-in model, the GPT, unequal labs or over 10 labs, where its cost is quadratic in the sources, and it has had no independent test. The last change of this rule regressed on an attack that had not been measured.

**Test.** `TestSubtractionOfAMeanOfSeveralLabsIsRefused` is expected to fail.
