# A round closed on a lab that had announced its absence and then caught up

Status: fixed

**Found by** a model-run review of protocol version 5, before its release.

**Symptom.** An outage of 40 s made a joiner's download seem to need over a period. The node then opened the round a minute before the deadline, and gave its trainer advice.
The round closed with the other labs' headers, 30 s early, and the update was `missing`.

**Cause.** An absence rests on an estimate, and could not be withdrawn.

**Fix.** A process that opens the round of its absence registers its session again, and any event may carry that. The withdrawal only stops the early closing. If it also counted for the start
of the grace period, a faulty lab could send it at the closing, and so shorten the time of the other labs' uploads at some nodes.

A process knows only its own absence. If a node is restarted cleanly after the notice and finishes the download in that same round, the round can still close early.

**Test.** `TestJoinerThatFinishesEarlyWithdrawsItsAbsence`.
