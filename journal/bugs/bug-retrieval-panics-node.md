# An aggregate that no peer supplied panicked the node

Status: fixed

**Found by** a model-run tester of the storage fixes, on real processes.

**How it showed.** A node with a larger `model_rounds` than its peers crashed 10 s after each start.

**Cause.** The [search of all peers](bug-retrieval-misses-only-holder.md) read the download of the aggregate's manifest. An aggregate of one part has none.

**Fix.** The search takes the parts from `requireManifest`.

**Test.** `TestRetrievalOfAnAggregateThatNoPeerHoldsFails`.
