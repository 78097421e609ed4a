# Attackers who subtract a lab with another language are paid, and that lab is refused

Status: merged into [an open entry](bug-subtle-poison-paid.md) with the same cause

The [exact audit](../reputation.md#the-audit) no longer refuses the subtracted lab, and [reuse](../reuse-and-inversion.md#reuse) finds strong subtractions. A weak one is paid. So is one of a lab that is alone with its language, which [it ruins](../matrices-0.5.0.md#attacks). The case `subtraction` of `TestSubtlePoisonIsNotPaid` replaces the test below, and the rest of this entry describes the earlier audit.

**Found by** a model-run tester of the audit's fixes, on real nodes with default settings. 0532797 has the bug too.

**Symptom.** Ten equal labs train a character MLP of 41,000 parameters for 80 rounds. The bytes of lab 0 are permuted, as another language. From round 6, three labs subtract its last update from theirs, as `oppose` does.
The threat model said that the subtracted lab keeps its credit. A uniform guess has a loss of 4.85.

| Run, on 3 seeds | Forged updates paid, of 225 | Refused updates of lab 0, of 80 | Loss on its texts |
|---|---|---|---|
| Factor 0.6 | 223, 224, 224 | 10, 3, 12 | 10.0, 8.3, 10.8 |
| Factor 0.4 | 225, 225, 225 | 2, 2, 0 | 6.6, 6.3, 7.1 |
| Factor 0.4, at 0532797 | 207, 211, 205 | 0, 8, 3 | 6.3, 6.3, 7.1 |
| No attack | | 0, 0, 0 | 3.5, 3.5, 3.7 |

The tester's first two rows precede the [revert of the partial cosine](bug-averaged-subtraction-paid.md). After it, one run of `jinhollow matrix-server` per factor paid 218 of 225, and lab 0 lost 3 and 0 updates.

**Cause,** traced at factor 0.6. Consecutive updates of the victim have a cosine of 0.92 to 0.96, so an attacker's own earlier updates hold most of the subtracted vector. Its cosine to the victim is about -0.5, far below the bound,
but foreign sources explain only about 0.11 of the rest, under the half of the squared cosine that `subtraction` requires. That exemption also protects the victim, whose cosine to the attackers is as low.
The model moves away from the victim's data. Its direction falls below -0.3, which ends the exemptions of rare data, and in rounds in which its signal is also low, it is refused as `replay`.

**Attempts.** None is in the code. "No exemption" ends the exemption of `subtraction` for labs that have shown common data. "Plain" and "projected" bound the cosine to a
[nonnegative combination of other labs' updates](bug-subtraction-of-several-labs-paid.md); that entry has their results for honest labs. Each cell is one run of `jinhollow matrix-server`, all with one seed.
It gives the paid forged updates, the victim's refused updates, and the loss on its texts.

| Attack | 0532797 | No exemption | Plain | Projected, gap 0.25 |
|---|---|---|---|---|
| Factor 0.6, 225 updates | 217; 3; 8.07 | 0; 0; 3.16 | 0; 0; 3.16 | 0; 0; 3.16 |
| Factor 0.4, 225 updates | 213; 3; 6.22 | 17; 0; 3.34 | 0; 0; 3.16 | 0; 0; 3.16 |
| A factor that rises to 0.6 over 15 rounds, 135 updates | 127; 0; 6.12 | 20; 0; 3.44 | | 29; 0; 3.49 |
| Factor 0.6 from round 2, 117 updates | 110; 2; 6.38 | | | 0; 0; 3.47 |
| A victim in upper case instead, factor 0.3, 75 updates | 74; 0; 3.37 | 74; **3**; 3.40 | | 74; 0; 3.37 |
| The same at 0.2 | 75; 0; 3.27 | 75; 0; 3.27 | 75; **13**; 3.53 | 75; 0; 3.27 |

The first two let a weak attack exclude a victim that has common data, which it did not at 0532797. Without the exemption, tiny MLPs lost 8 of 4,950 honest updates instead of 7.

The projected form is the best. On real nodes, at factor 0.6 and another seed, it paid 0 of 225 and refused no update of lab 0, whose loss was 3.29. But the test below still approves 31 of 48 forged updates instead of 34,
with either gap: once a forged update is accepted, the projection removes part of the next subtraction. It also refuses more updates of tiny MLPs, and has had no independent test.

**Test.** `TestRepeatedSubtractionOfALabWithRareDataIsRefused` is expected to fail.
