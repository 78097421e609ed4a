# One old stored timer overrides three recent ones

Status: fixed

**Found by** a model-run tester of follow-up fixes.

**Symptom.** After an outage of 9 s with a staggered start, the decision came 82 s late, and an update from long after the deadline was accepted.

**Cause.** A node discarded its record on any f+1 reports. One long and one short report sufficed, and it then followed the long one.

**Fix.** It discards the record only for f+1 later reports, or f+1 earlier ones, which lower its deadline further. It has no cost.

**Test.** `TestOneOldStoredTimerDoesNotExtendTheRound`.
