# On long paths, the key of a restarted lab arrived too late

Status: fixed

**Found by** a model-run fixer, in a simulated grid of kill and restart times. That case was not run on real processes.

**How it showed.** With 31 full nodes and round trips of 250 ms, a light lab was killed at its 202 and started again within 3 s of the closing.
It had links to six full nodes 5.25 s after the closing, but none had its key, and all refused the update. The documents promised delivery after a reconnection within 5 s.

A model-run tester of the upload fixes showed a second case on real processes. With `stripes = 4` the first chunk took the whole upload time of 3.4 s,
so a lab with a timely key that was connected again after 2.4 s was refused.

**Cause.** The 5.25 s must also cover the key check, the closing proof, the reveal and its gossip, which all take round trips.

In the second case, a resumed upload got time only from its first chunk on.

**Fix.** Each node adds four times the median round trip to its full neighbours, which it measures by their replies to its hellos. A revealed update of fewer than 8 chunks gets
1.5 times the upload time without a first chunk, unless the lab's link rules out a restart. On real processes, the second case lost 3 of 3 updates before, and 0 of 6 after.

**Cost.** A lab that withholds its key or payload delays a round by up to 1.2 s more. With fewer than 8 chunks it can add the upload time, as it already could by a late key.

**Since then** [one rule](../waiting-for-updates.md) has replaced this fix.

**Tests.** `TestRestartedLabWithATimelyKeyLosesNoUpdate` and `TestRestartedLabOnLongPathsLosesNoUpdate`, with a `straggler_timeout` above the outage.
