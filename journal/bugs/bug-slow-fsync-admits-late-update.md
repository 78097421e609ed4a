# After a slow fsync before the deadline, full nodes accept late updates

Status: fixed

**Found by** a model-run tester of the [fix for paused full nodes](bug-paused-majority-loses-updates.md), which caused it.

**Symptom.** Fsyncs of 2 s on three of four full nodes ended 0.3 s before the deadline. An update that was published 0.6 s after the deadline was accepted, in 6 of 6 rounds.

**Cause.** A blocked event loop looks like a pause, and the deadline event then waited for the length of the pause. Reading the sockets takes far less.

**Fix.** It waits until 200 ms after the pause, which is within the tolerance for lateness. Only after a pause of over 10 s, when peers may have to reconnect, it waits for 3 s.
Without any wait, simulated pauses of 3.5 to 10 s lost updates again.

**Limit.** If more than f full nodes are paused across the deadline, which is beyond the fault bound, their deadlines move to the end of the pause. An update that is published until then counts.

**Test.** `TestPauseDelaysTheDeadlineEventOnlyForItsRecovery` failed before.
