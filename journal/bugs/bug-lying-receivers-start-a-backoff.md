# Lying receivers give a slow lab a backoff

Status: fixed

**Symptom.** f of a lab's neighbours withhold its chunks, request them again, and report the correct holders as failed. The lab's upload takes 20 to 30% of the period. It got a backoff in 4 of 60 simulated networks, and lost no update.

**Cause.** Four liars among ten neighbours make it send up to 2.3 copies. Its lead covered 1.5, and the full nodes [cannot tell the rest from a drip](../withholding-receivers.md).

**The lead** lets 2.25 copies end before a backoff starts. That changes nothing for an upload of under 16 s, and a lab whose upload takes 25 s publishes 7 s earlier.
It is at most half a period, so 6 of 198 networks with 13 full nodes still started a backoff.

**The order of service.** In their traces the lab served the liars' requests for further copies in turn with the correct holders' requests, even after f+1 nodes had reported the liars.
That threshold was also reached late, because the lab had only four to six correct neighbours.

| Change; networks with 13 full nodes | Networks | Backoff | Lost update | Copies: mean of each network's largest; most |
|---|---|---|---|---|
| None | 198 | 6 | 0 | 1.70; 2.52 |
| Neighbours with f+1 reports get a quarter of the others' further copies | 198 | 3 | 0 | 1.65; 2.47 |
| They get them last, and reserve no chunk | 33 | 0 | 0 | 1.72; 2.34, as with a quarter on those seeds |
| A disputed upload has 8 temporary neighbours instead of 4 | 33 | 2 | **2** | 1.63; 2.28 |
| **They get them last, and 8 temporary neighbours** | 198 | 0 | 0 | 1.46; 2.05 |

More neighbours alone lose updates. In one trace the liars took the further copies, and the lab kept replacing correct holders as idle. With 25 full nodes both changes together lost an update too.
Seven of twelve neighbours lied, which exceeded the threshold of two thirds of the usual eight, so they took all first copies. Both rules therefore apply only while that threshold is f+1, which is up to 18 full nodes for a lab with four base neighbours, and 21 with six.

**Rejected without a run.** Ignoring a node that reports more than f holders would defeat this adversary, but not one that reports exactly f. A lead of two thirds of the period would cost a slow lab a third of its training in every round.

**What remained.** Of 200 further networks with 7 to 18 full nodes and seven kinds of faulty neighbours, none lost an update, and one with 16 started a backoff after 2.18 copies. Its upload took 28% of the period.
With 19 full nodes and four base neighbours nothing has changed. Two of 25 networks with 19 started a backoff, after 2.36 and 2.58 copies. In a large network f+1 reports exceed any lab's neighbours, so it cannot tell k liars from its m - k correct neighbours,
and sends at least m / (m - k) copies. The measured copies exceed that bound, so this is not only a limit of the design.

On 240 unused seeds of `TestLyingReceiverSeeds`, from 7000 on, 7 failed before these changes, one with a lost update, and 2 start a backoff after them. Both have 13 full nodes and a period of 60 s, and send
over 2.2 copies. Their uploads take 22 and 28% of the period, so a quarter of the period is no safe bound.

**The first hold is free.** Both remaining cases held one round. The lab then avoids the liars and has measured the longer upload, so a first hold within 256 cycles starts no backoff.
Liars that a lab cannot identify can still delay a second upload: the full nodes see the same arrivals as from a drip.

**Tests.** `TestLyingReceiverSeeds`, `TestLyingReceiversStartNoBackoffAmong13FullNodes` and `TestLyingReceiversStartNoBackoffAmong19FullNodes`.
