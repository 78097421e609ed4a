# One unreachable full node costs a restarted light lab its update

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** A light lab 200 ms away crashes at the closing, and starts again 1 s later. Its update is rejected if the connections to one of seven full nodes hang.

**Cause.** A running light node has links to any three full nodes. So after a quorum had answered, the key check waited another second for the rest, and held back all links and the registration.

One faulty full node that answers each check with `is_pending` has the same effect: the node dials only after 2.25 s.

**Fix.** With the [key shares](../key-shares.md) a complete upload counts without its lab. For an incomplete one, each reply names the callee's open round if that has no registration of the key.
A process that holds its predecessor's lock, and has that round's header in its WAL, ends the check at a quorum of such replies. Any other process must register in that round, and f faulty nodes cannot withhold a quorum.

These are real processes with 7 full nodes, a round trip of 200 ms, 1 s of downtime at the deadline, and an upload that is incomplete.

| Check | One node is unreachable | One node answers `is_pending` |
|---|---|---|
| Full | Connected after 3.2 to 3.3 s; 2 of 2 accepted | 3.7 s; 0 of 3 |
| Ended by the quorum | 2.0 to 2.1 s; 3 of 3 | 2.1 to 2.2 s; 3 of 3 |

**The first fix** needed only the lock. A model-run tester showed that this was worse than the bug, because the lock says nothing about a process on a copy.
A mistaken start of a lab's previous directory missed the healthy process whose three uplinks answered 50 ms after the quorum, and made it exit with 3.

**Cost.** A sample has at most 12 nodes, so with 37 or more full nodes a quorum can miss it until the DAG has carried the registration. A restart in that moment replaces a process that has only just started.

[A more distant lab](bug-distant-restart-loses-incomplete-upload.md) was too late even without a faulty node.

**Tests.** `TestLightNodeThatHasPublishedInTheOpenRoundWaitsForNoFaultyFullNode` and `TestMistakenStartFindsALightNodeWhoseUplinksAnswerAfterTheQuorum`.
