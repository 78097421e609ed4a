# Updates timed out before they were requested

Status: fixed

**Found by** a model-run tester of scale. The simulator had shown the same as single losses in `links/mixed-500` with seed 11, and in parameter seed 2942.

**Symptom.** Without a fault, 4 full nodes with 100 Mbit/s refused about 40% of the updates of 26 labs with 8 Mbit/s that published early.

**Cause.** The slow labs of the first group used up the bytes for requests to labs, so the second group got none. That wait counted as starvation, and as upload time.

**Fix.** Neither counts it now. That left single losses at 5 Mbit/s, for two reasons. A slow lab has so many chunks in flight that its rate seemed too low, so an update
now [gets until the deadline](bug-early-closing-rejects-slow-upload.md). And its last chunks share the uplink with further copies, so from three quarters on the gap between chunks may be U.
A transfer that is much longer than the grace period also gets a wider margin in the advice.

Counting all time without starvation as queueing gave dripping labs 2 s more than their test allows. The cost: a withheld piece costs U, 6.3 s at true size, instead of 3 s.

**Test.** `TestSlowLabsThatPublishEarlyLoseNoUpdate` and `TestDeliverySeeds`.
