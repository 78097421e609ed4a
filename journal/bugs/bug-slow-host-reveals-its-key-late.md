# A full node on a slow host reveals its key too late

Status: fixed

**Symptom.** One full node has fsyncs of 1 s, which is the floor for disks, and publishes as advised. Its update is `rejected`: in one of three rounds on 7 real nodes with a period of 30 s, and in the simulator
once it also has `cpu_speed = 0.002`. There it then gets a backoff.

**Cause.** In the simulated trace the holders had the payload before the deadline. The node's event loop, which waits for each fsync, saw the closing about 2 s after the others, and its key had not arrived when
their `straggler_timeout` of 3 s ended. The real loss was not traced. The other nodes have no lag, so they lengthen no timeout, and cannot tell this lab from one that withholds its key.

**Fix for slow disks.** The event loop also replaced the file `timer` every 10 s, with two fsyncs. With that of the deadline event, it could block for all 3 s. A goroutine now writes the timer and the link measurements,
so a crash can leave an older timer, which only raises an upper bound. Among 7 real nodes, the slow one lost 1 of 8 updates before and none after (one run each). `TestBlockedWriteOfTheTimerCostsNoUpdate` failed before.
With `cpu_speed = 0.002` the node still sees the closing 1.4 s late, and needs another 1.5 s for its backlog before the key leaves.

**Fix for slow CPUs.** That key now comes from its [shares](../key-shares.md).

**Test.** `TestSlowHostRevealsItsKeyWithinTheStragglerTimeout`.
