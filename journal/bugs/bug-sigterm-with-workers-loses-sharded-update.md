# SIGTERM publishes nothing if it kills a DataLoader's workers while another rank waits

Status: fixed

**Found by** a model-run tester of the client.

**Symptom.** `torchrun` signals each process group. Rank 0 raised the death of its workers at once, while rank 1 was in an all-gather. The job closed with 20 unpublished steps.

**Cause.** Each rank took its snapshot by its own timer. Rank 0 gave up the upload after 3 s, and rank 1 copied its shards after 4 or 6 s.

**Fix.** All snapshots are taken together, by [a thread of each rank](../client-termination-thread.md). A rank that unwinds waits for it.

**Test.** "dead workers while a rank waits" in `test_preemption.py`.

**Cost.** That of the [design](../client-termination-thread.md#costs).
