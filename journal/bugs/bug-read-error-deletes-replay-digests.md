# A temporary read error deleted the audit's digests

Status: fixed

**Found by** a model-run tester of the storage fixes, on real processes.

**How it showed.** Reads of `audit/digests.log` failed on all nodes while a vote on `update_bits` took effect. After a restart, an old upload was paid again.

**Cause.** The audit replaced an unreadable log by an empty one.

**Fix.** The digest logs are [retained and restored](bug-read-error-erases-archive.md) like the archive. A node [reads them again](bug-read-error-at-start-halts.md) in the first round in which they are readable.
Until then an [upload at another width](bug-upload-paid-again-at-another-width.md) can still pass its audit.

**Test.** `TestTemporaryReadErrorLosesNoDigestRecord`.

**Since protocol version 5,** the certified tables are the only replay index, so the digest logs and their unit tests are [deleted](../reputation.md#the-audit).
