# A partition postpones the abstention after a lost disk

Status: open

- **Found by:** a model-run reviewer, after restoring the history checker's limit of three rounds from a restart.
- **How it showed:** In simulation, a node restarts with an old disk and is cut off for over three rounds. It is still `missing` after the healing, and the run fails.
  That is within the [documented bound](../docs/guarantees.md#when-an-honest-lab-can-sign-twice), which counts from the healing.
- **Cause:** The abstention counts from the registration, which needs a quorum.
- **Attempts:** None. A node that was cut off cannot rule out that an earlier process with its key has signed meanwhile.
- **Test:** `TestOldDiskBehindALongPartitionCostsNoRoundAfterTheHealing` is expected to fail.
