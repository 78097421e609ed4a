# A backoff loses every timely update of a distant lab

Status: fixed

**Found by** two model-run testers, on real processes.

**Symptom.** A light lab with a round trip of 200 ms or more missed two closings, or had one slow upload. It then lost every update for 4 to 256 cycles, although it was connected and published as advised.

**Cause.** In a backoff an update stalled at the first poll at which the node lacked its key or a chunk. A light lab's key always needs one round trip after the closing. The full nodes refused, abandoned and cut before it came.

**Fix.** A backoff no longer shortens the wait for a key. It limits the wait for chunks after the deadline to the least straggler timeout, 1.75 to 2.7 s, in which a connected lab replaces a failed receiver.
That limit is on the total time, because a timeout that progress restarts would let a drip hold every round. A first hold within 256 cycles starts no backoff, as a first miss already did not.

**Rejected.** A short timeout for the key, of D plus two round trips: one fsync of 1 s on the lab's event loop exceeds it.

**Cost.** A dripping lab holds two rounds for the grace period instead of one. Each later round takes 3.0 s from the publish to the decision (20 labs, 40M parameters, simulated; 1.8 s without the lab).
A lab that withholds its key costs `straggler_timeout` in every round.

**Check.** In 300 simulated networks a lab in a backoff published as advised, with round trips up to 300 ms, fsyncs up to 1 s, and mostly with f holders failing after the first publish. It lost no update. Release 0.5.0 lost 14 of 95.

**Test.** `TestDistantLabLosesNoUpdateInABackoff`.
