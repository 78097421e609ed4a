# A few slow updates could prolong an overloaded round for 16 grace periods

Status: fixed

**Found by** a model-run review of "consensus: end an extended grace period only when the verdicts stop".

**Cause.** After the regular grace period, any new verdicts of most full nodes extended it at a node with a lag of over 10 ms. Faulty labs get such verdicts by completing their updates in turn.
They needed only one earlier extension, which a transfer of 19 s or a partition supplies.

**Fix.** The last updates extend it only within two steps of a moment at which the regular period was over and most updates were still unresolved. Faulty labs cannot cause that moment.

**Test.** `TestLastUpdatesProlongAGracePeriodOnlyBrieflyAndAfterMostHaveOutlastedIt`.
