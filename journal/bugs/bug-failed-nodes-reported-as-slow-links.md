# Failed nodes caused an alert about slow links

Status: fixed

**Found by** a model-run check of request histories, on real processes.

**How it showed.** On loopback links, at a period of 4 s, nodes failed within the fault bound. Healthy labs then reported that the full nodes' links need 4 s for a round's updates.

**Cause.** One feedback time before the end of the grace period, a node extrapolated the transfer time from the endorsed updates, by up to three times.
In a grace period of 2 s, the substitutes for failed holders endorse just after that. The updates of failed labs also counted as a running transfer.

**Fix.** The node extrapolates at its cut, and only if those updates still lack endorsements. It omits updates without a key, and those that starve without an offer from a responsive neighbour.
Of 450 simulated runs with killed or paused nodes at that period, 240 had a sample above the alert's threshold before, and none has now.

**Test.** `TestFailedNodesAtAShortPeriodDoNotShowSlowLinks`.
