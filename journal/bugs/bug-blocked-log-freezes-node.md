# A full log pipe freezes the node

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** When the reader of its standard error stopped reading, a node finalized 3 rounds against the network's 14, lost every update, answered `/healthz` with 200, and still ran 40 s after SIGTERM.

**Cause.** The event loop wrote log records synchronously, and so did the exit.

**Fix.** Records go through a queue of 4 MiB, beyond which they are dropped and counted. An exit waits 2 s for the queue, and 2 s for its error message. A crash can lose the records of its last moment.

**Test.** `TestNodeWithAFullLogPipeServesAndExits` and `TestLogQueueNeverWaitsForItsOutputAndCountsWhatItDrops`.
