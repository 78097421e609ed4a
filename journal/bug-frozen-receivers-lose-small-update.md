# Frozen full nodes cost a connected lab its small update

Status: open

**Found by** a model-run tester of the core, on real processes.

**How it showed.** Three of 10 full nodes got SIGSTOP, and were the lab's first three connections. Its update of one chunk got 202, and the six other nodes refused it as `unavailable`.

**Cause.** The lab offered the chunk to one neighbour per attempt, with doubling timeouts, which took longer than the holders wait. The rule that offers the last eighth of the chunks to all neighbours never applied below 8 chunks.

**Reverted fix.** The last unacknowledged chunk goes to all neighbours once a receiver has failed to request it. The tester's case then accepts the update. A [further fix](bug-frozen-receivers-lose-two-chunks.md) covers 2 to 7 chunks.

**Failed attempt.** Doing so after any failed attempt lost the update of a full node with 1 Mbit/s in `TestSlowFullNodeThatPublishesAsAdvisedLosesNoUpdate`. So a receiver that requests the chunk and never acknowledges it still costs one attempt.

Both rules were [reverted](bug-frozen-receivers-lose-two-chunks.md), because slow uplinks fared worse.

**Test.** `TestOnlyChunkIsOfferedToAllNeighborsAfterOneFrozenReceiver`, expected to fail.
