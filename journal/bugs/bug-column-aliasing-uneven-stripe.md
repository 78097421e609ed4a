# Stripes that alias with a matrix's columns were refused as `uneven_stripe`

Status: fixed

**Found by** a model-run tester of the HTTP API.

**Symptom.** With rows of 128 values, of which 64 were informative, every update from round 2 on was refused.

**Cause.** Blocks are dealt round-robin, so the even stripes held only the informative columns.

**Fix.** As for [a large vocabulary](bug-real-vocabulary-partial-replay.md), a deviation that the other labs show in the same stripe is permitted.
Another deal of the blocks would need a new protocol version.

**Test.** `TestUnevenHonestUpdatesAreEndorsed`.
