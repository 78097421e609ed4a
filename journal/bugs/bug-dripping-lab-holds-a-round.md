# A dripping lab holds a round for the whole grace period

Status: open

**Found by** the adversary `drip` in the simulator, and shown on real nodes by a model-run tester.

**Symptom.** One lab that spreads its upload over the grace period delays the decision by 45 s. Release 0.4.0 took under 10 s. A backoff stops the same lab later, but several labs can take turns.

**Cause.** A round [waits while bytes arrive](../waiting-for-updates.md), so that an honest slow upload is not lost.

**Fixed in part.** For 16 rounds after a long hold, [every lab's hold is limited](../long-holds.md). Labs that take turns delay a round by 12 to 15 s instead of 45 s.

**What remains.** The first hold. An honest lab whose link has become slow sends the same bytes at the same times, so ending that hold loses its update.

**Tests.** `TestLabsThatDripInTurnHoldOnlyOneRoundForTheGracePeriod`. `TestDrippingLabDelaysItsFirstRoundLittle` is expected to fail, and `TestHonestLabWithTheRateOfADripLosesNoUpdate` is its honest twin.
