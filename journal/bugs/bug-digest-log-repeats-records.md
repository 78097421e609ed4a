# Repeated disk failures stored the audit's digests many times

Status: fixed

**Found by** a model-run fixer, in `TestRoundsSurviveTheFailureOfAnyDiskOperation`, which did not terminate in 3 of 19 runs.

**Cause.** After a failed save, the [digest log](bug-upload-paid-again-at-another-width.md) appended all unsaved records again, also those that the file had.
With a failure in every round, each round wrote one record more, and the file grew quadratically.

**Fix.** Reopening the log makes its records durable, so those are no longer unsaved.

**Test.** `TestFailedSavesStoreEachDigestRecordOnce` stored 307 records instead of 30.

**Since protocol version 5,** the certified tables are the only replay index, so the digest logs and their unit tests are [deleted](../reputation.md#the-audit).
