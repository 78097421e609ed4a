# Slow holders cost several chunk timeouts

Status: fixed

**Found by** `TestLateAnswersDoNotSlowLaterRounds`, with the network id of protocol version 4. The test was then pinned to version 3, which hid it.

**How it showed.** With 4 of 13 full nodes that answer after 18 s, round 1 takes 5.2 s against a limit of 5. So does some round for 14 of 100 seeds, and for 9 under version 3. No update is lost.

**Cause.** A request is repeated early only to a reliable holder. If only slow holders and the lab offer a chunk, it waits for a timeout of 1.5 s, and can then go to another slow holder.
A light node also repeated only one part of the aggregate per source and round trip, however small the parts.

**Failed attempts.** Repeating a late request to an idle lab gave 4.1 s, but loads slow uplinks: one test's round took 106 s against 25, and another's 30.2 s against 30.
Repeating it only to a lab that is a full node still gave 30.2 s, and left 5 of 48 seeds over 5 s.
A trace of seed 26 shows that nodes also prefer holders that have delivered nothing to a lab that has. Reversing that after any holder's failure lowered the seeds over 5 s from 4 to 1 of 60,
and the worst round from 6.7 to 5.6 s. It was dropped: the same seeds still took 4.9 s or more against a mean of 1.7 s, and it moves requests to the labs' uplinks.

**Fix.** A late request is also repeated to an idle lab, but only if all its earlier chunks together took under a third of the timeout, which spares slow uplinks.
Small parts of an aggregate are repeated together, up to 256 KiB per source. Of 40 seeds, 4 had a round of 6.1 to 6.7 s, and the longest now takes 4.4 s.

**Cost.** A fast lab uploads some chunks once more. A holder without a link to the lab still waits for a substitute.

**Test.** `TestLateAnswersDoNotSlowLaterRounds`, with seed 26.
