# A light node's second start in a round waits for faulty full nodes

Status: fixed

**Found by** a model-run tester of the [shorter key check](bug-key-check-delays-restarted-light-node.md), on real nodes.

**Symptom.** A light lab starts, publishes, and crashes at the deadline of the same round with an incomplete upload. One of seven full nodes is faulty or unreachable.
At a round trip of 200 to 240 ms the lab connects after 3.3 to 3.8 s, and its update is `rejected`, in 6 of 6 restarts. Without the earlier start all six are accepted.

**Cause.** `serveKeyCheck` reports its round only if it holds no registration of the key. So the ended predecessor's own registration counts as a rival.

**Fix.** The reply lists the registered sessions. Those in the caller's `Record.Sessions` are no rivals, because it holds the lock of every process that has signed under them.
An absence or a departure names no session, and still counts as a rival. The [wait for a restarted lab](bug-distant-restart-loses-incomplete-upload.md) covers that case.

**Cost.** Up to 10 bytes per registration in the reply.

**Test.** `TestLightNodeThatStartsAgainInTheRoundOfItsRegistrationWaitsForNoFaultyFullNode`.
