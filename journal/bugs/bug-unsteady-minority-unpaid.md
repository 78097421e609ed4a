# A minority whose updates change as much as the others' loses its credit

Status: fixed

**Found by** a model-run tester, with synthetic updates. No real training run has shown it.

**Symptom.** Three of ten labs pull against the others with 0.3 times their noise, and are otherwise like them. They are paid in 3 or 4 of 34 rounds.

**Cause.** The anomaly tells other data from a flip by its steadiness. These labs' signs change as often as the majority's, so they count as flips.

**Fix.** Opposition is no evidence any more. Only [an inverted response](../reuse-and-inversion.md#inversion) is, and only where the labs have a common one.

**Test.** The case `minority that changes as much as the others` of `TestUnusualHonestLabsAreAcceptedAndPaid`, and the one after it.
