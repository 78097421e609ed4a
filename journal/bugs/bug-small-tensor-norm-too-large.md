# SGD with a scalar bias was refused as `norm_too_large`

Status: fixed

**Found by** a model-run tester of the HTTP API.

**Symptom.** Every update of a model with a one-block bias or head was refused.

**Cause.** Such a tensor lies in one piece, and its change can be many times the norm of any other piece.

**Fix.** As for [a large vocabulary](bug-real-vocabulary-partial-replay.md), a deviation that the other labs show in the same stripe is permitted.
If the excess lies in few blocks, the bound is 32 instead of 6 times the median piece, so a substitute holder needs no other lab's piece. The aggregate clips those blocks.

**Test.** `TestUnevenHonestUpdatesAreEndorsed`, `TestSubstituteHolderJudgesTheOnlyPieceOfAStripe`.
