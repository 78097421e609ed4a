# A failed write lost a round of the audit's history

Status: fixed

**Found by** a model-run tester of the code, from reading.

**Symptom.** After a disk failure, a node would miss noisy replays of that round's updates.

**Cause.** The disk retry reloaded the history from the disk, which lacked the round.

**Fix.** The history stays in memory, and the next round first writes the records that failed.

**Test.** `TestRoundWhoseWriteFailedIsStoredWithTheNext`.
