# Slow holders cost several chunk timeouts

Status: open

**Found by** `TestLateAnswersDoNotSlowLaterRounds`, with the network id of protocol version 4. The test was then pinned to version 3, which hid it.

**How it showed.** With 4 of 13 full nodes that answer after 18 s, round 1 takes 5.2 s against a limit of 5. So does some round for 14 of 100 seeds, and for 9 under version 3. No update is lost.

**Cause.** A request is repeated early only to a reliable holder. If only slow holders and the lab offer a chunk, it waits for a timeout of 1.5 s, and can then go to another slow holder.

**Test.** `TestLateAnswersDoNotSlowLaterRounds` is expected to fail in round 1 of the newest version.
