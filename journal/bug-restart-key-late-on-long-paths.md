# On long paths, the key of a restarted lab arrives too late

Status: open

**Found by** a model-run fixer, in a simulated grid of kill and restart times. It was not run on real processes.

**How it showed.** With 31 full nodes and round trips of 250 ms, a light lab was killed at its 202 and started again within 3 s of the closing.
It had links to six full nodes 5.25 s after the closing, but none had its key, and all refused the update. The documents promised delivery after a reconnection within 5 s.

A model-run tester of the upload fixes showed a second case on real processes. With `stripes = 4` the first chunk took the whole upload time of 3.4 s,
so a lab with a timely key that was connected again after 2.4 s was refused.

**Cause.** The 5.25 s must also cover the key check, the closing proof, the reveal and its gossip, which all take round trips.

**No fix was built.** The 25 nodes without a link to the lab cannot tell it from one that withholds its key. `TestLabThatFailsAtTheClosingHasTimeToRestart` requires
their refusal within 5.5 s, and a longer timeout would let every such lab delay a round by as much.

**Test.** `TestRestartedLabOnLongPathsLosesNoUpdate` is expected to fail.
