# A short partition without a quorum got an update rejected when it ended

Status: fixed

**Found by** a model-run tester (delivery timeouts and timers).

**Symptom.** Four full nodes split in halves for 4.6 to 6.2 s during the last upload. That update was `rejected` within 0.7 s after the partition ended.

**Cause.** The update timed out during the partition, and no probe started, because the other updates were unresolved too. At the end their verdicts arrived before the chunks,
showed an active quorum, and the node refused at once.

**Fix.** A refusal waits one `ProgressTimeout` after a timed-out update last waited while no quorum had been active for that long, or after a probe lacked a quorum for two disseminations.
The second rule alone was the first attempt, and left 6 of 14 rounds rejected; with both, 14 of 14 were accepted. The cost: a refusal that follows such silence comes up to 3 s later.

**Test.** `TestEndOfAPartitionWithoutAProbeLeavesTimeForTheChunks` and `TestLateAnswersToAProbeLeaveTimeForTheChunks`.
