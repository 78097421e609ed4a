# A round closed on a lab that had announced its absence and then caught up

Status: fixed

**Found by** a model-run review of protocol version 5, before its release.

**Symptom.** An outage of 40 s made a joiner's download seem to need over a period. The node then opened the round a minute before the deadline, and gave its trainer advice.
The round closed with the other labs' headers, 30 s early, and the update was `missing`.

**Cause.** An absence rests on an estimate, and could not be withdrawn.

**Fix.** A process that opens the round of its absence registers its session again, and any event may carry that. The withdrawal only stops the early closing. If it also counted for the start
of the grace period, a faulty lab could send it at the closing, and so shorten the time of the other labs' uploads at some nodes.

**After a restart.** At first only the session that the round names could withdraw. A node that was restarted after the notice, and finished the download in the same round, registered a new session and still lost its update.

| Rule | Restart, and the download ends in that round | Restart during a longer download |
|---|---|---|
| Only the named session withdraws | The update is lost | No round waits |
| Any session withdraws | Accepted | That round waits for its deadline |
| **A new session's second registration withdraws** | Accepted in 28 of 28 simulated restarts; 12 without the second registration | No round waits |

A full node that knows the absence holds the first registration until its cut, and lists the absence in its reply. The new process registers again once it may sign a header, and any event may carry that.
Every carried session still withdraws the absence, so a faulty full node can make the round wait, but cannot block the withdrawal by carrying the first registration.
Registering only after the download was rejected without a run: after a crash, the lab would then skip up to two further rounds while any full node is down.

**Tests.** `TestJoinerThatFinishesEarlyWithdrawsItsAbsence` and `TestJoinerThatRestartsAfterItsAbsenceIsAwaited` failed before. `TestJoinerResumesItsDownloadAndIsNotAwaited` fails if any session withdraws.
