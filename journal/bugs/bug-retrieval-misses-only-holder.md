# A retrieval misses the only holder in a large roster

Status: fixed

**Found by** a model-run tester of the operator's tools.

**How it showed.** One of 100 full nodes had pinned a checkpoint. `model rollback` on another failed with "no peer supplied it" in 3 of 6 trials. Each success adds a copy, so the vote is delayed, not prevented.

**Cause.** A retrieval ends after 10 s without a chunk. In that time it asks the neighbours and about 40 other nodes.

**Fix.** At that timeout the node requests one missing chunk from every full node that it has not asked, 32 per second. It downloads from those that deliver,
and fails 10 s after the last request. Asking a rollback's approvers first would not have covered the repair of a damaged file.

**Cost.** By arithmetic, a retrieval of a file that none of 600 full nodes has takes about 37 s instead of 10 s, and a connection to each. That also applies to each attempt of a backfill.

**Test.** `TestRetrievalFindsTheOnlyHolderInALargeRoster`, `TestRetrievalAsksEveryNodeDespiteSilentOnes`.
