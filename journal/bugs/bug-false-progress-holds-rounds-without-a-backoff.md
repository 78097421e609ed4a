# False progress reports hold rounds for a disputed update, without a backoff

Status: fixed

**Found by** a model-run tester of the delivery, by reading the rule and then in the simulator.

**Symptom.** One lab is `borderline`. Two of 7 full nodes give no verdict on it, and report progress every second. Four of five rounds are decided 47 to 48 s after the closing, instead of 23 s.
No honest update is lost and promise 4 holds, but no backoff starts. With a withheld update, the same reports hold only the first round.

**Cause.** A neighbour's report restarts the timeout also at a node that lacks nothing of the update. So the update never stalls, and the time counts towards a backoff only while the node lacks the key or a chunk.

**Rejected, without a measurement.** Ignoring the reports at such a node would let f refusals and one honest one end a slow upload that has resumed.
Counting that time for every update that is not accepted would give honest labs a backoff when some holders are overloaded.

Ignoring them once every stripe is stored or endorsed would leave a second way, which is to give the faulty nodes' approvals one by one.

**Fix.** The wait for verdicts counts towards a backoff if the update is not accepted and is contested: so many audits have refused it that the others, without f of them, are no majority.
Every update that splits the audit is contested, and overload alone contests none. In a backoff, a node that lacks nothing ignores the progress of others.

**Test.** `TestFalseProgressHoldsOnlyTheTwoRoundsThatStartABackoff`.
