# Lying receivers give a slow lab a backoff

Status: open for uploads that take over a quarter of the period

**Symptom.** f of a lab's neighbours withhold its chunks, request them again, and report the correct holders as failed. The lab's upload takes 20 to 30% of the period. It got a backoff in 4 of 60 simulated networks, and lost no update.

**Cause.** Four liars among ten neighbours make it send up to 2.3 copies. Its lead covered 1.5, and the full nodes [cannot tell the rest from a drip](../withholding-receivers.md).

**Partial fix.** The lead now lets 2.25 copies end before a backoff starts. That changes nothing for an upload of under 16 s, and a lab whose upload takes 25 s publishes 7 s earlier.

**Open.** 4 of 120 networks still start one. All have 13 full nodes and an upload of over a quarter of the period, so the lead is at its limit of half a period.
Serving further copies first to the neighbour that has had the fewest left the largest number of copies at 2.3.

**Tests.** `TestLyingReceiversStartNoBackoff` failed before. `TestLyingReceiverSeeds` is expected to fail.
