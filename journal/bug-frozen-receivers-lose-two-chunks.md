# Frozen full nodes cost a connected lab an update of two chunks

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** Six of 19 full nodes got SIGSTOP, and were the lab's first connections. Its update of two chunks got 202, and was refused as `unavailable` in 3 of 4 runs.

**Cause.** The [fix for one chunk](bug-frozen-receivers-lose-small-update.md) applied only to the last unacknowledged chunk. With both chunks at frozen receivers, each attempt tried only two more neighbours.

**Fix.** Each of fewer than 8 chunks goes to all neighbours once its receiver has failed to request it. The tester's case then accepted the update in 2 of 2 runs, and in 0 of 2 without the fix. Beside a running test suite, both builds always accepted it (6 and 5 runs).

**Cost.** After such failures a lab can send up to 7 chunks to every neighbour. That was not measured.

**Test.** `TestTwoChunksAreOfferedToAllNeighborsAfterOneFailedAttempt`.
