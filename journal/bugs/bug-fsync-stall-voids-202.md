# One slow fsync gave a 202 for an update that was missing

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** A full node published 2.7 s before its deadline, and the fsync of the event with its header took 3 s. It answered 202, and the certified table said `missing`.

**Cause.** `Replica.Ready` confirmed the header by a time that preceded the fsync, and before gossip had sent the event.

**Fix.** Every node confirms its header only in a `Ready` after the one that returned it. After a full node's publish, that is the one in which gossip flushes the event or relays the header. The tester's case then gets 409 `late`.

**Cost.** A full node's 202 waits for the next flush of gossip. That delay was not measured.

**Test.** `TestHeaderIsConfirmedOnlyAtATimeAfterItIsSent`.
