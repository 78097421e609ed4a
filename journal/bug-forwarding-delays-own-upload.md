# A slow full node forwards other updates and loses its own

Status: open

**Found by** a model-run tester of dispersal, on real processes.

**How it showed.** One of 16 full nodes had an uplink of 1 Mbit/s, with `stripes = 1`, 4M parameters and a period of 30 s. It published when round 1 opened, and some runs rejected the update after its 202, without any fault.
In simulation, with a period of 40 s, a node with 3 Mbit/s queued 64 chunks for others, and lost the update that it published as advised about 20 s later.

**Cause,** from a trace. The node served 14 chunks of other labs, or 28 s of its uplink, as it published. The requests for its own chunks came 19 s later, and its key was still queued at the refusal.
Forwarding pauses only after the own upload has been busy for 1.5 s, and queued chunks cannot be withdrawn. Before its first upload a node does not know that its uplink is slow.

**Failed attempts,** on 216 simulated cases with 1 or 3 Mbit/s, which lose 77 updates, and 20 with 4 or 5 Mbit/s [behind slow holders](bug-slow-full-node-behind-slow-holders.md), which lose 3.
- Pausing the forwarding from the release on, if the last upload was slow: 76 and 4.
- In addition, not offering the last eighth to all neighbours on a congested uplink: 74 and 4.
- Instead of that, a four times longer stall timeout for the first upload: 75 and 7.
- Only pacing the forwarding at the measured rate until the own upload is complete: 75 and 0, but the longest round at 4 Mbit/s took 127 s instead of 105.
  That cannot help a first upload, and the test's update was still lost. So its case has a further cause, which was not traced.

A bound on the forwarded bytes in flight was not tried. It needs an acknowledgement of each chunk, and receivers report their count only with a further request.

**Test.** `TestSlowFullNodeThatForwardsOtherUpdatesLosesNoUpdate` is expected to fail.
