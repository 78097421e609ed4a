# SIGTERM directly after a load drops the work of earlier rounds

Status: fixed

**Found by** `test_job_starts_with_empty_disk_and_keeps_update_when_preempted`, whenever the trainer started early enough to publish in the round before.

**Symptom.** A round accepted the lab's update and did not move the model. SIGTERM arrived before the first step of the next round. The client published nothing, and reported 14 dropped steps.
With fragments, the steps that the round's fragment had collected in earlier rounds were dropped likewise.

**Cause.** The client published only if a step had followed the last snapshot. That always held while it finished a further step after the signal, which the [termination thread](../client-termination-thread.md) does not.

**Fix.** After SIGTERM the client publishes whenever the round's fragment has steps that its base lacks. The node marks an unchanged update as a repeat.

**Test.** `test_termination_after_load_publishes_earlier_work`.
