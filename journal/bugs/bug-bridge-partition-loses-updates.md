# A bridge partition loses updates, or holds rounds

Status: fixed

**Found by** a model-run stress test on real processes, in 1 of 16 such faults.

**How it showed.** Two groups of three full nodes reached each other only through a seventh. At a period of 8 s, the updates of one group were `rejected`.
At 120 s, rounds took 117 s instead of 4 s. In the simulator 6 of 800 drawn partitions lost updates, and about 30 more had slow rounds.

**Cause.** Where the bridge ranked last for a stripe, it saw that a reliable holder offered the piece, and left it to the other holders, which could not reach that one.
Substitution ended at rank 2f+1 in the first half of the grace period, and each new endorsement started its doubling again.

**Wrong guess:** that [waiting while an update arrives](../waiting-for-updates.md) would fix it. Alone it lost updates in 16 of the 800, because nothing was arriving.

**Fix.** Substitution has no last rank, which left 6 losses, all at the period of 8 s. In the second half of the grace period, the endorsements of other updates no longer delay it for an idle one.
None of the 800 then loses an update or takes over 12 s.

**Tests.** `TestBridgeRelaysThePiecesThatHoldersLack` and `TestBridgePartitionSeeds`.
