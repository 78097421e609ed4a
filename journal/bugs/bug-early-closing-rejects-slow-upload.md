# A lab below 4 Mbit/s lost every round that closed early

Status: fixed

**Found by** a model-run tester of the core.

**Symptom.** A lab with 1 or 3 Mbit/s published 32 s before the deadline, as advised. Its header closed the round, and it was refused 6 s later, in every round.

**Cause.** The advice counted on the time until the deadline at any rate. The full nodes granted it only above a fifth of 20 Mbit/s, so that a dripping lab could not hold an early round.

**Fix.** Until the deadline no upload is too slow, and one of which at most three quarters have arrived does not stall. A dripping lab cannot be told from a slow one, so it can now hold an early round until its
deadline, as a lab that does not publish always could. So can a lab that fails just after it has revealed its key. Granting 6 s beyond the deadline added 3 s to a round with a withheld piece, and was dropped.

`TestEarlyRoundWaitsForSlowLabsOnlyAboveTheMinimumRate` required the refusal of labs with 2.8 Mbit/s. No rule can do that within its 10 s and keep the updates of honest labs of that rate.
`TestSlowHonestLabsAndFailingLabsAreIndistinguishable` has two runs with four labs of 2.5 Mbit/s. In one they are honest and must be accepted; in the other they fail after 40 s. Until then all nodes have the same inputs,
so a rule that ends the second run earlier loses four acknowledged updates in the first.

`TestEarlyRoundWaitsForSlowLabsOnlyUntilItsDeadline` replaces the old test. It keeps the 8 s for drippers that publish at the deadline. In an early round they may add the duration of their upload, or the time to the deadline.

**Test.** `TestLabBelowTheSupportedUplinkThatFollowsTheAdviceCountsInAnEarlyRound`.
