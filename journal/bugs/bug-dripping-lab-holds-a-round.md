# A dripping lab holds a round for the whole grace period

Status: open

**Found by** the adversary `drip` in the simulator, and shown on real nodes by a model-run tester.

**Symptom.** One lab that spreads its upload over the grace period delays the decision by 45 s. Release 0.4.0 took under 10 s. A backoff stops the same lab later, but several labs can take turns.

**Cause.** A round [waits while bytes arrive](../waiting-for-updates.md), so that an honest slow upload is not lost.

**Tried.** [A limit on every lab's hold](../long-holds.md) for 16 rounds after a long one shortened the later rounds from 45 s to 13.5 s. It was removed, because one dripping lab could then cost an honest lab its update.
An honest lab whose link has become slow sends the same bytes at the same times, so no rule can end one hold and not the other.

**Tests.** `TestDrippingLabDelaysItsFirstRoundLittle` and `TestLabsThatDripInTurnHoldOnlyOneRoundForTheGracePeriod` are expected to fail.
`TestHonestLabWithTheRateOfADripLosesNoUpdate` and `TestEarlierDripCostsAnAdvisedLabWithASlowLinkNoUpdate` are their honest twins.
