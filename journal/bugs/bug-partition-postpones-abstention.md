# A partition postpones the abstention after a lost disk

Status: open

- **Found by:** a model-run reviewer, after restoring the history checker's limit of three rounds from a restart.
- **How it showed:** In simulation, a node restarts with an old disk and is cut off for over three rounds. It is still `missing` after the healing, and the run fails.
  That is within the [documented bound](../../docs/guarantees.md#when-an-honest-lab-can-sign-twice), which counts from the healing.
- **Cause:** The abstention counts from the registration, which needs a quorum.
- **Why no rule is safe:** Compare two runs. In one the earlier process crashed. In the other it still runs, and its neighbours are f full nodes whose messages are delayed.
  At the healing it has signed a header that only they hold. The restarted process gets the same replies from a quorum in both, so if it signs in that round in the first, it signs a second header in the other.
  The length of the partition gives no evidence: a lab can be `missing` for any number of rounds while its node runs. The same holds for the next round, which can open a moment after the replies.
- **Test:** `TestOldDiskBehindALongPartitionCostsNoRoundAfterTheHealing` is expected to fail.
