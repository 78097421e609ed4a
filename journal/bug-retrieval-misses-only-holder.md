# A retrieval misses the only holder in a large roster

Status: open

**Found by** a model-run tester of the operator's tools.

**How it showed.** One of 100 full nodes had pinned a checkpoint. `model rollback` on another failed with "no peer supplied it" in 3 of 6 trials. Each success adds a copy, so the vote is delayed, not prevented.

**Cause.** A retrieval ends after 10 s without a chunk. In that time it asks the neighbours and about 40 other nodes.

**Fix.** None was tried. Asking all of 600 nodes at the present rate would hold a request for 150 s. The approvers of a rollback hold its checkpoint, and could be asked first.

**Test.** `TestRetrievalFindsTheOnlyHolderInALargeRoster`, expected to fail.
