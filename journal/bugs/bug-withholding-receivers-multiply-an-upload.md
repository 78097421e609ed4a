# Receivers that withhold chunks multiply an upload, and cost a slow lab its update or a backoff

Status: fixed

**Found by** a model-run tester of the delivery, in the simulator.

**Symptom.** A light lab at 1 Mbit/s publishes as advised, and its first upload takes 20 to 30% of the period. f of 7 or 10 full nodes are `censor`, `slow_serve`, `fetch_only` or `silent`.
In 48 such networks the lab lost an update in 3, and got a backoff in 10. It sent 1.7 copies on average, and up to 2.9. With 3 Mbit/s and `silent` it sent up to 5.0.
Receivers that were paused or partitioned cost no update in 30 other networks.

**Cause.** A faulty receiver acknowledges a chunk and does not serve it. Every honest holder then requests that chunk from the lab, which serves them all.
The upload can then outlast a quarter of the grace period, which starts a backoff at once, or all of it. One of the three losses came earlier than that, and was not traced.
The lab usually avoids those receivers from the next round on, but some networks needed 3 to 4 copies in every round.

**Fix.** Holders report their failed sources to the labs while the upload runs, and a lab repairs a chunk through one receiver at a time.
[The journal](../withholding-receivers.md) has the options and the limit that remains.

**Test.** `TestWithholdingReceiversCostASlowLabNoUpdateAndNoBackoff`.
