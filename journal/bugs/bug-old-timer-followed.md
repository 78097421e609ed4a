# A node followed one old stored timer

Status: fixed

**Found by** a model-run tester of timers and outages, as a lead that a test then confirmed.

**Symptom.** Three of four full nodes restarted with records of 89, 20 and 8 s. The round ended after 86 s.

**Cause.** The last node discarded its record, because f+1 reports were later. The (f+1)-th smallest of those was the old one.

**Fix.** A node discards its record only if a quorum of others reports, because only then can the round have resumed without it. Beside f+1 reports it counts as one more sample.
The cost: with fewer reports than a quorum, a starting node can wait 2 s longer. A node that starts together with the others still applies a short record alone.
Its own lab then has that record's time, at least 5 s, which ends no earlier than the deadline before the outage.

**Test.** `TestOneOldStoredTimerAndOneSlightlyLongerOneDoNotExtendTheRound`.
