# A full node's stalled upload held an early round until its deadline

Status: fixed

**Found by** the case `slow labs resend` of `TestEarlyRoundWaitsForSlowLabsOnlyUntilItsDeadline`, once [a full node uploaded one copy first](bug-full-node-uploads-every-copy.md).

**How it showed.** Four censors of 13 full nodes serve their own updates only to each other. A round took up to 120 s instead of 16 s. This is simulated.

**Cause.** Most receivers acknowledged nothing, and the node waited 13 s or more before it offered their chunks to others. The holders took that for a slow uplink, which gets the time until the deadline.

**Fix.** After the closing, a full node whose upload has stalled for 0.75 s offers all chunks to all neighbours. It does so only if this upload's acknowledgements show half of the slowest supported rate,
and a copy for every neighbour ends before the deadline at that rate. False acknowledgements gain nothing, since those of all chunks already have that effect.

**Failed attempts.** Ending the attempt by the observed rate left two rounds at 103 and 59 s. So did a longer gap, of one more chunk per neighbour.

**Cost.** Further copies on an uplink of 20 Mbit/s: an early round without faults took 20.0 s instead of 18.2 s.
Delivery seeds 40 and 77 now have [a late model](bug-late-model-behind-slow-full-nodes.md), at 63.8 and 62.7 s. In seed 40 the decision comes 2.7 s earlier and the last model 1.4 s later.
The 25 s are no bound against a faulty node, which can always [look like a slow lab](bug-early-closing-rejects-slow-upload.md). One of 8 seeds still has a round that waits for its deadline, as 4 had originally.

**Test.** That case, with its original workload and limit.
