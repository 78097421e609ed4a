# Weight decay on a sparsely used embedding was refused as `partial_replay`

Status: fixed

**Found by** a model-run tester of the HTTP API.

**Symptom.** With AdamW's default decay, every update from round 2 on was refused.

**Cause.** A block that only decays is the same in every round. A piece sample without a trained block therefore repeated exactly.

**Fix.** As for [a large vocabulary](bug-real-vocabulary-partial-replay.md), a deviation that the other labs show in the same stripe is permitted.
A piece sample with under a quarter of its piece's norm per block does not count as a repeat, which also covers a single lab with few steps.

**Test.** `TestEmbeddingWithWeightDecayIsAccepted`, `TestUnevenHonestUpdatesAreEndorsed`.
