# A temporary read error truncated synced WAL records

Status: fixed

**Found by** a model-run review of the storage fixes. It was not run on real processes.

**Symptom.** A log lost a synced record when it was opened while its last block was unreadable.

**Cause.** The block also hid the marker that proves the record synced, so the tail counted as torn.

**Fix.** An unreadable tail is a disk failure, which the node retries. Only the process that wrote a tail and never synced it truncates it.

**Cost.** With a permanent bad sector there, a node signs nothing until the others have finished the round.

**Tests.** `TestTemporaryReadErrorInTheTailLosesNoSyncedRecord` fails without the fix. `TestNodeSignsAgainAfterAPermanentReadErrorInItsWAL` and `TestOpenerTruncatesAnUnreadableTailThatItNeverSynced` cover permanent errors.
