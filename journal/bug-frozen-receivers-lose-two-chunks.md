# Frozen full nodes cost a connected lab an update of two chunks

Status: open

**Found by** a model-run tester of the core, on real processes.

**How it showed.** Six of 19 full nodes got SIGSTOP, and were the lab's first connections. Its update of two chunks got 202, and was refused as `unavailable` in 3 of 4 runs.

**Cause.** The [fix for one chunk](bug-frozen-receivers-lose-small-update.md) applied only to the last unacknowledged chunk. With both chunks at frozen receivers, each attempt tried only two more neighbours.

**Reverted fix.** Each of fewer than 8 chunks goes to all neighbours once its receiver has failed to request it. The tester's case then accepted the update in 2 of 2 runs, and in 0 of 2 without the fix. Beside a running test suite, both builds always accepted it (6 and 5 runs).

**Why it was reverted.** With both rules, a full node with an uplink of about 1 Mbit/s and `stripes = 1` held a round with f frozen nodes for up to 81 s, against 11 s before.
Without frozen nodes its update was rejected in 9 of 9 rounds, against 2 of 8 before (one more was `missing`). After the revert, all four rounds of one run of each case accepted it within about 1 s of the deadline.

**Test.** `TestTwoChunksAreOfferedToAllNeighborsAfterOneFailedAttempt`, expected to fail.
