# One schedule for all timers

**Problem.** 24 lines in five packages each took their own fraction of the round period. The grace period was capped at 45 s and the timers
inside it were not. From a period of 7 minutes on, one lab that sent a header and no payload got every other timely update rejected: at
7, 10 and 30 minutes, and not at 2, 5 or 6.

| Option | Result |
|---|---|
| Cap the audit's flush at 30 s | Still failed in 2 of 5 runs |
| Also cap the verdict batch at 3.75 s | Passed, but left the cause in place |
| **One package, with everything after the deadline derived from the grace period** | Passes. A property test checks each machine's inequalities at 1,001 periods from 100 ms to 24 h and nine roster sizes |

`timing.Schedule` has methods instead of fields, so that each state machine keeps its durations in a file of its own.

**The other end of the range failed too.** At a period of 100 ms the grace period was 37 ms, less than one dissemination, and sealing puts
the closing, the keys and all endorsements inside it. It is now at least eight disseminations, 2 s with four full nodes. That costs nothing in a
round whose updates all resolve, because the cut does not wait for it.
