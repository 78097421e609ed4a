# A pause of most full nodes across the deadline loses acknowledged updates

Status: fixed

**Found by** a model-run check of recorded client requests, under random faults on real processes.

**Symptom.** Five of seven full nodes were stopped with SIGSTOP from 8 s before the deadline until 6 s after it. Two light labs published meanwhile, got a 202, and were `missing`.
With four paused nodes nothing was lost.

**Cause.** A header is timely if f+1 deadline events see it, and only f nodes ran. The others emitted their deadline events as they woke, before they read the header from their sockets.
A restart of those nodes had been handled, by the stored timer, but a pause had not.

**Fix.** A node that finds its maintenance timer over 0.5 s overdue, and had not reached its deadline before, ignores the deadline's timer for 200 ms, or for 3 s after a pause of over 10 s.
A wait as long as the pause [admitted late updates](bug-slow-fsync-admits-late-update.md).
f+1 deadline events still mark the deadline at once, so a paused minority does not wait. The node's own lab gets no extra time.

**Rejected.** Holding every 202 until a quorum has read the header back costs 401 calls per lab and round at 600 full nodes. A first version waited whenever the timer was over 1 s overdue,
which misses a pause that ends just after the deadline.

**Cost.** Such a round closes up to 3 s later. A woken node cannot tell when a header was sent, and can see a late one, so it counts against f for the refusal of late updates, as promise 4 already assumed.
A header that was signed after the closing still needs a fork to become timely: the quorum that closed the round has not seen it.

**Test.** `TestPauseOfMostFullNodesAcrossTheDeadlineLosesNoUpdate` failed for all four lengths of the pause. On real processes, pauses of 12, 25 and 70 s each lost 4 of 9 updates before, and none after.
