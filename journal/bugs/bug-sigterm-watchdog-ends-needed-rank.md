# The watchdog ends a rank whose shards rank 0 needs

Status: fixed

**Found by** a model-run tester of the client.

**Symptom.** With a handler that sets a flag, rank 0 was busy for 15 s, and rank 1 waited for it in an all-gather. The node got no update.

**Cause.** Each watchdog decided alone. That of rank 1 ended its process, while that of rank 0 left the publication to the next step.

**Fix.** The signal is one decision of all ranks, which [a thread of each rank](../client-termination-thread.md) makes. No process that has a handler is ended.

**Test.** "flag while a rank waits" and "signal to a waiting rank" in `test_preemption.py`.

**Cost.** That of the [design](../client-termination-thread.md#costs).
