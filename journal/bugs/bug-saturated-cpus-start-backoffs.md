# Saturated CPUs gave honest labs a backoff

Status: fixed

**Found by** `TestLowestCPUSpeedDoesNotEmptyARound`, on all three seeds.

**Cause.** The straggler timeout grew with a node's lag, but the limit for holding a round did not. Keys and offers that the CPUs delayed counted against their labs.

**Fix.** That time does not count while the node's CPU is saturated. A slow upload can then hold a round without a backoff, for at most the grace period.

**Test.** `TestSaturatedCPUStartsNoBackoff`.
