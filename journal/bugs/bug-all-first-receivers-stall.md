# A fast lab loses its update if most of its links stall during the upload

Status: fixed

**Found by** a model-run tester of dispersal, on real processes.

**How it showed.** A light lab published 40M parameters as advised. Then its links to over half of the full nodes accepted bytes and delivered none. The update was `rejected` after its 202 in 27 of 250 simulated rounds,
all at 30 to 100 Mbit/s. None was lost at 5 to 20 Mbit/s, where the lead is longer, or at 1 Gbit/s. With at most f stalled links none of 436 was.
On real processes, with three of four links stalled at 30 to 100 Mbit/s, 1 of 13 updates was lost, and 0 of 13 with the partial fix.

**Cause.** Unless half of its receivers are done, a lab waited for all its queued chunks at 20 Mbit/s, up to 7 s. The holders refuse an update after 3 s without a chunk.

**Partial fix.** Once one receiver is done, a light lab that has measured a supported uplink waits only for two messages per remaining receiver at 20 Mbit/s, and at least 2.25 s. The same seeds lose 3 updates.

**Cost.** If such an uplink falls below about 5 Mbit/s and a faulty receiver acknowledges at once, further copies start earlier than before.

**Fix.** Only a window of segments is in flight, so a slow uplink confirms one about every second, and silence means a stall. A lab replaces a receiver after 1.5 s of it.
A lab that has never uploaded has a small window, and finds stalled receivers two at a time: 15 s for six, within the minute by which its first advice is early.

**Tests.** The cases with stalled receivers of `TestUploadIsSentAboutOnceAndNeverPausesForLong`.
