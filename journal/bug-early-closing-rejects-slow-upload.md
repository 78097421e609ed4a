# A lab below 4 Mbit/s lost every round that closed early

Status: fixed

**Found by** a model-run tester of the core.

**Symptom.** A lab with 1 or 3 Mbit/s published 32 s before the deadline, as advised. Its header closed the round, and it was refused 6 s later, in every round.

**Cause.** The advice counted on the time until the deadline at any rate. The full nodes granted it only above a fifth of 20 Mbit/s, so that a dripping lab could not hold an early round.

**Fix.** Until the deadline no upload is too slow, and one of which at most three quarters have arrived does not stall. A dripping lab cannot be told from a slow one, so it can now hold an early round until its
deadline, as a lab that does not publish always could. So can a lab that fails just after it has revealed its key. Granting 6 s beyond the deadline added 3 s to a round with a withheld piece, and was dropped.

`TestEarlyRoundWaitsForSlowLabsOnlyAboveTheMinimumRate` required the refusal of labs with 2.8 Mbit/s. `TestEarlyRoundWaitsForSlowLabsOnlyUntilItsDeadline` replaces it, with the same 8 s counted from the deadline.

**Test.** `TestLabBelowTheSupportedUplinkThatFollowsTheAdviceCountsInAnEarlyRound`.
