# On saturated hosts, updates that are published just before the deadline are missing

Status: open

**Found by** a model-run test of [150 real processes](every-adversary.md#150-real-processes).

**Symptom.** Without a fault, 12 of 150 updates that were published up to 4.5 s before the deadline were `missing`.

**Cause.** The margins allow about 3 s for a header to spread. On saturated CPUs that takes many times as long, and the saturation begins only when the labs publish.

**Attempts.** With the [rules for saturated CPUs](bug-saturated-cpus-empty-a-round.md), 150 nodes on 5 cores that published 3 s before the deadline lost no update, in one run. 210 nodes that published later still did.
Two further changes were not built. A deadline event that waits under load would let late updates count. An advice that follows the previous round's lag would reach neither light nodes nor labs that ignore it.

**Test.** `TestUpdatesNearTheDeadlineAreTimelyOnSaturatedHosts` is expected to fail, and runs on request.
