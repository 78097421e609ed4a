# A node behind stale neighbours got the decision a quarter of a period late

Status: fixed

**Found by** a model-run tester who checked request histories.

**Symptom.** At a period of 6 minutes, a light node whose three uplinks were cut off from the other full nodes held the decision after 85 s.

**Cause.** The uplinks answered samples, so the node polled only after a period plus 65 s, and replaced one uplink per quarter of a period. A full node with such neighbours waited as long.

**Fix.** From its deadline on, every node polls a random full node every 10 s, and every second once the grace period is over. Uplinks rotate at least every 30 s. The cost is those calls.

**Test.** `TestNodeWithStaleNeighborsGetsTheCertificatesWithinTheFinalityBound`.
