# A round closed on a lab that had announced its absence and then caught up

Status: fixed

**Found by** a model-run review of protocol version 5, before its release.

**Symptom.** An outage of 40 s made a joiner's download seem to need over a period. The node then opened the round a minute before the deadline, and gave its trainer advice.
The round closed with the other labs' headers, 30 s early, and the update was `missing`.

**Cause.** An absence rests on an estimate, and could not be withdrawn.

**Fix.** A process that opens the round of its absence registers its session again, and any event may carry that. The withdrawal only stops the early closing. If it also counted for the start
of the grace period, a faulty lab could send it at the closing, and so shorten the time of the other labs' uploads at some nodes.

**After a restart.** At first only the session that the round names could withdraw. A node that was restarted after the notice, and finished the download in the same round, registered a new session and still lost its update.
Now any session withdraws the absence. A full node cannot tell whether the new process will open the round, so a restart during a long download makes that one round wait for its deadline.
A second registration at the opening would avoid that wait, but an ordinary event may not carry it.

**Tests.** `TestJoinerThatFinishesEarlyWithdrawsItsAbsence` and `TestJoinerThatRestartsAfterItsAbsenceIsAwaited` failed before.
