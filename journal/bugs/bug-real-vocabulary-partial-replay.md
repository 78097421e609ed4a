# A language model with a real vocabulary was refused as `partial_replay`

Status: fixed

**Found by** a model-run tester of the audit on real models.

**Symptom.** A Llama of 4M parameters with 32,000 tokens had half of its honest updates refused, and the model stopped.

**Cause.** The checks on a piece assumed that all pieces of an update are alike. The rows of absent tokens get nearly the same update in every round, so some piece samples
repeat and others do not.

**Fix.** A holder withholds its endorsements of an uneven update, and permits a deviation that over a third of the weight shows in the same stripe. It refuses when
no further piece could explain the deviation, or after 3 s without a new piece. Waiting without a timeout stalled real rounds, because a substitute holder gets a stripe of some labs only. Refusing once the
requested pieces were audited lost one lab's update in every round with two of seven nodes down, because substitutes request them one by one. The cost: such endorsements come with the approvals,
a substitute refuses a poisoned piece 3 s later, and [some partial replays are paid](../attacks-0.4.0.md#the-built-in-model).

**Test.** `TestUnevenHonestUpdatesAreEndorsed`, `TestUnevenPiecesAfterTheApprovalWaitForThoseOfOtherLabs`, `TestAttackersThatArriveFirstAreNotTheirOwnReference`,
`TestAuditExpectsPiecesUntilNoneHasArrivedForTheTimeout`.
