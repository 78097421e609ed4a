# Full nodes that were down over the deadline started a new period

Status: fixed

**Found by** a model-run tester who checked request histories.

**Symptom.** After 3 of 4 full nodes were stopped for 5 s over a deadline, the round ended a period late, and accepted an update that was sent 30 s after that deadline.

**Cause.** The deadline was not stored, and only f+1 other nodes can lower that of a restarted one.

**Fix.** A full node stores the time that is left every 10 s and at its shutdown, and resumes from it with at least 5 s. No wall clock is read, so such an outage still moves the
deadline by its own length, and after a crash by up to 10 s more. The record has a file of its own, because earlier releases refuse a WAL with an unknown record. The cost is that write.

**Test.** `TestRestartOfMostFullNodesStartsNoNewPeriod`.
