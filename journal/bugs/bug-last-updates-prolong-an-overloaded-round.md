# A few slow updates could prolong an overloaded round for 16 grace periods

Status: fixed

**Found by** a model-run review of "consensus: end an extended grace period only when the verdicts stop".

**Cause.** After the regular grace period, any new verdicts of most full nodes extended it at a node with a lag of over 10 ms. Faulty labs get such verdicts by completing their updates in turn.
They needed only one earlier extension, which a transfer of 19 s or a partition supplies.

**Fix.** The verdicts on the last updates extend nothing. Those get twice the time that most updates have needed beyond the regular period. Faulty labs cannot lengthen that time.
A fixed bound of two steps was tried first. With CPUs at 1/1000 of the normal speed it lost a quarter of the updates, once approvals no longer came in one batch.

**Test.** `TestLastUpdatesGetTimeOnlyInProportionToTheOverrunOfMost`.
