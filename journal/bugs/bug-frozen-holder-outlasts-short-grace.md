# A holder that freezes on a saturated link keeps its requests beyond a short grace period

Status: fixed

**Found by** a model-run tester of fragments, in the simulator. Release 0.4.0 has it too.

**Symptom.** With a period of 12 s and saturated links, 3 of 10 full nodes froze 400 ms after the labs published. On 5 of 25 seeds, up to three timely updates were rejected.

**Wrong guess:** that the lab stalled before it reached another receiver. It had offered its update to all neighbours within 1 s, and none requested it.

**Cause.** The other holders had requested the chunk from the frozen one. A request is overdue after four times the mean latency, which the queues had raised to 6 s. The grace period had 4.5 s.
No request was hedged, because those to the frozen holders made the link look busy.

**Fix.** Queues delay no control message. All requests to a holder are overdue once it has sent nothing for a `ChunkTimeout` while other peers have. None of 40 seeds loses an update.

**Test.** `TestHoldersThatFreezeOnSaturatedLinksCostNoUpdate`.
