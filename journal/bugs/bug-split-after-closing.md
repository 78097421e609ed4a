# A short partition after the closing cost updates

Status: fixed

**Found by** a model-run check of the fault tests, and repeated on real processes by a model-run tester.

**Symptom.** When 7 full nodes were split 3 to 4 for 8 s just after the closing, the larger side refused the other side's updates, although it had no quorum.

**Cause.** An update timed out after 3 s, and a node noticed a missing quorum only at the first step of the grace period, after 15 s.

**Fix.** A node refuses an update as unavailable only after it has heard from a quorum. Verdicts usually show that. Otherwise it sends a progress note with a flag, which
silent nodes answer with one of their own. If the answers are late, all timeouts start again. A sample of the neighbours cannot tell 60% from a quorum, and an early marker would have
used up a step of the grace period. The cost is up to one note per full node and two disseminations before a refusal. Nodes of the previous release do not answer, so beside them a round can wait for the
first marker.

**Test.** `TestPartitionWithoutAQuorumAfterTheClosingCostsNoUpdate` and `TestRefusalNeedsAnActiveQuorumAndANewTimeoutAfterAPartition`.
