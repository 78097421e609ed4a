# A partition postpones the abstention after a lost disk

Status: fixed

- **Found by:** a model-run reviewer, after restoring the history checker's limit of three rounds from a restart.
- **How it showed:** In simulation, a node restarts with an old disk and is cut off for over three rounds. It was `missing` in two rounds after the healing, and the run failed.
- **Cause:** The abstention lasted two rounds from the registration, which needed a quorum.
- **Fix:** The [certified handover](../certified-handover.md) costs only the round that is open at the healing, and the checker excuses exactly that.
- **Why that round stays:** The earlier process may still run beside f full nodes whose messages are delayed, and have signed a header that only they hold. The new process gets the same replies as if it had crashed.
- **Test:** `TestOldDiskBehindALongPartitionCostsOnlyTheRoundOfTheHealing`.
