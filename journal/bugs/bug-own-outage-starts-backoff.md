# A full node blames its own outage on a lab

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A full node was cut off for 8 s just after the deadline, before the key of a distant lab had reached it. It gave that lab a backoff, although the round had accepted its update at once.

**Cause.** All time for which the node lacked a key or a chunk counted as a hold.

**Fix.** The wait for a key no longer counts, and neither does the time for which the update has stalled at the node. A drip holds a round only by making progress. That costs nothing.

**Test.** `TestTimeWithoutProgressIsNoHold`.
