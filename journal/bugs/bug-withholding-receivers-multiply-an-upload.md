# Receivers that withhold chunks multiply an upload, and cost a slow lab its update or a backoff

Status: open

**Found by** a model-run tester of the delivery, in the simulator.

**Symptom.** A light lab at 1 Mbit/s publishes as advised, and its first upload takes 20 to 30% of the period. f of 7 or 10 full nodes are `censor`, `slow_serve`, `fetch_only` or `silent`.
In 48 such networks the lab lost an update in 3, and got a backoff in 10. It sent 1.7 copies on average, and up to 2.9. With 3 Mbit/s and `silent` it sent up to 5.0.
Receivers that were paused or partitioned cost no update in 30 other networks.

**Cause.** A faulty receiver acknowledges a chunk and does not serve it. Every honest holder then requests that chunk from the lab, which serves them all.
The upload can then outlast a quarter of the grace period, which starts a backoff at once, or all of it. One of the three losses came earlier than that, and was not traced.
The lab usually avoids those receivers from the next round on, but some networks needed 3 to 4 copies in every round.

**Tried.** Behind a backlog, the lab withdraws its other offers of a chunk that it sends again.

| The offers return | Networks with a loss | With a backoff | Mean copies |
|---|---|---|---|
| They are not withdrawn | 3 | 10 | 1.66 |
| After the estimated transfer time | 2 | 10 | 1.59 |
| To a neighbour that has been idle for 1.5 s | 0 | 9 | 1.60 |
| Once the receiver has announced the chunk | 0 | 4 | 1.47 |

None is in the code. With the last, a second faulty node could keep one chunk from all holders by requesting it again and again. The other two gain too little to tell from chance.

**Test.** `TestWithholdingReceiversCostASlowLabNoUpdateAndNoBackoff` is an expected failure.
