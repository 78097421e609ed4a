# Delayed gossip makes a node suspend an honest neighbour

Status: fixed

**Found by** a model-run check of new seeds at 600 simulated full nodes: one of the seven that finished. A model-run review found the cause.

**Symptom.** In fault plan 5005, 5% of the messages are delayed by up to 15 s. At 88 s node 298 suspends the honest node 202, which has exceeded its budget of redundant gossip by 376 kB.

**Cause.** While a link stalls, the receiver repeats each repair three times. Every request rewinds the sender's cursor, so four copies arrive when the stall ends, and the receiver charged them as a flood.
A correct sender may resend 4 MiB and 256 KiB/s, but the receiver tolerated 256 KiB and 4 KiB/s. With two nodes and 1.5 MB of notes, one stall cost 11 times what suspends a peer.

**Fix.** Requested bytes are not charged. Each request for a stream credits the link with one run of ascending sequences, and each fetch with one reply.
A further bucket bounds those refunds by what a correct sender's own budget allows, with the 30 s for which a link can stall.

| Option | Why not |
|---|---|
| Credit the number of items that the neighbour has announced | Its announcements are delayed too, so it answers with more |
| Raise the budget to the sender's | Flooders that nobody has asked would [stay below it](../flooders.md) |
| Lower the sender's budget to the receiver's | A restarted node would catch up at 4 KiB/s |

**Cost.** A faulty neighbour that provokes requests can send 256 KiB/s of ascending sequences without a charge.

**Tests.** `TestAnswersToRepairRequestsAreNotCharged`, `TestCorrectSenderIsNotChargedAfterRandomStalls` and `TestProvokedRequestsLeaveAFloodBounded`.
`TestEveryLimitOfAReceiverCoversACorrectSender` compares the fixed limits. `TestDelayedGossipSuspendsNoHonestNode` runs the plan on request, in 7 minutes and 10 GB.
It passes on 0.5.0 with this fix alone. Protocol version 6 has another network id, and so draws another run.
`TestDelayedGossipChargesNoCorrectNodeInAnyNetwork` does not depend on the id: it gives 32 nodes the plan's delays and large notes. It passed for 100 ids, and without the fix it failed for all 24 that were tried.
