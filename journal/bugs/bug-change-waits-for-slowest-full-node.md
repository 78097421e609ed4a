# With f full nodes down, a round with a change waits for the slowest full node

Status: open

**Found by** the fix of [a lost model](bug-echo-and-removal-lose-model.md). It is what remains of [this bug](bug-model-waits-for-slowest-full-node.md).

**Symptom.** With one of four full nodes down, and one that needs over a minute for the aggregate, the model of a round that agrees on a change is that late.

**Cause.** Such a round has no echo, so that a quorum stores its aggregate before any node may leave.

**What could fix it.** An echo once f+1 signers are full nodes under the next config too, unless the run ends. There was no time to test that against every kind of change.

**Test.** `TestModelOfAChangeIsTimelyWithoutAFastFullNode` is expected to fail.
