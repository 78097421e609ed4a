# An identical retry got `already_published` while the archive was unreadable

Status: fixed

**Found by** a model-run tester of the storage fixes, on real processes.

**Symptom.** After a vote on `update_bits` and a start with read errors, a retry of the same bytes got 409.

**Cause.** The node encoded the retry with the last readable config, and compared it with the receipt of a later round.

**Fix.** Receipts of rounds beyond the chain's open one are ignored, so the answer is 503.

**Tests.** `TestIdenticalRetryIsNoConflictWhileTheArchiveIsUnreadable` fails without the fix.
