# Frozen full nodes cost a connected lab its small update

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** Three of 10 full nodes got SIGSTOP, and were the lab's first three connections. Its update of one chunk got 202, and the six other nodes refused it as `unavailable`.

**Cause.** The lab offered the chunk to one neighbour per attempt, with doubling timeouts, which took longer than the holders wait. The rule that offers the last eighth of the chunks to all neighbours never applied below 8 chunks.

**Fix.** Below 8 chunks, a chunk that its receiver has not requested by the end of an attempt is offered to all neighbours. The first request claims it, and the lab withdraws the other offers.
So each attempt still uploads one copy. The tester's case then accepted the update (one run). A receiver that requests a chunk and never acknowledges it still costs one attempt.

**Failed attempt.** Serving every such request [lost the updates of slow uplinks](bug-frozen-receivers-lose-two-chunks.md).

**Tests.** `TestOnlyChunkIsOfferedToAllNeighborsAfterOneFrozenReceiver`, `TestChunkThatIsOfferedToAllNeighborsIsSentOnce`.
