# Frozen full nodes cost a connected lab an update of two chunks

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** Six of 19 full nodes got SIGSTOP, and were the lab's first connections. Its update of two chunks got 202, and was refused as `unavailable` in 3 of 4 runs.

**Cause.** With both chunks at frozen receivers, each attempt tried only two more neighbours. A first fix for one chunk applied only to the last unacknowledged one.

**Fix.** [That for one chunk](bug-frozen-receivers-lose-small-update.md). The tester's case then accepted the update. With f frozen nodes and a full node's uplink of 0.5, 0.7 or 1 Mbit/s,
its update was accepted 0.4 to 8.6 s after the deadline (one run each).

**Failed attempt.** Offering the chunks to all neighbours and serving every request was reverted. A full node with an uplink of about 1 Mbit/s and `stripes = 1` held a round with f frozen nodes for up to 81 s, against 11 s before.
Without frozen nodes its update was rejected in 9 of 9 rounds, against [2 of 8 before](bug-forwarding-delays-own-upload.md).

**Test.** `TestTwoChunksAreOfferedToAllNeighborsAfterOneFailedAttempt`.
