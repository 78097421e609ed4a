# A rolling restart during an early round rejected an upload in progress

Status: fixed

**Found by** a model-run tester (delivery timeouts and timers).

**Symptom.** Two of four full nodes restarted, one at a time, while an early round waited for an upload. That update was `rejected` 45 s before the deadline.

**Cause.** The replay of the WAL did not mark the deadline as early, so the grace period and the delivery timeouts counted from the restart.

**Fix.** The replay marks it, and the grace period then follows the timer as samples lower it. The timer is stored until the cut, so that a restart of all full nodes starts no new period.
The cost is that write, every 10 s.

**Test.** `TestRestartAfterAnEarlyClosingKeepsTheGracePeriod`.
