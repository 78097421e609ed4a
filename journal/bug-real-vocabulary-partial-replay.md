# A language model with a real vocabulary was refused as `partial_replay`

Status: fixed

**Found by** a model-run tester of the audit on real models.

**Symptom.** A Llama of 4M parameters with 32,000 tokens had half of its honest updates refused, and the model stopped.

**Cause.** The checks on a piece assumed that all pieces of an update are alike. The rows of absent tokens get nearly the same update in every round, so some piece samples
repeat and others do not.

**Fix.** A holder withholds its endorsements of an uneven update, and permits a deviation that over a third of the weight shows in the same stripe. It refuses only when
it expects no further piece (`FlushPieces`). Waiting for every lab's piece stalled real rounds, because a substitute holder gets a stripe of some labs only. Deciding on arrival refuses the
first labs whose pieces reach a drawn holder. The cost: such endorsements come with the approvals, and [some partial replays are paid](../docs/threat-model.md#the-built-in-model).

**Test.** `TestUnevenHonestUpdatesAreEndorsed`, `TestUnevenPiecesAfterTheApprovalWaitForThoseOfOtherLabs`, `TestAttackersThatArriveFirstAreNotTheirOwnReference`.
