# An idle quorum delays a refusal by 3 s

Status: open

**Found by** a model-run reader of the tests: the limit of a test had been raised from 9.8 to 10.3 s after it failed.

**How it showed.** With four labs that drip from just before the deadline, the decision takes up to 9.9 s in simulation. It took 6.7 s before [the wait after a partition](bug-short-split-refuses-at-healing.md). No update is lost.

**Cause.** Nodes that have given their verdicts are silent. No probe runs while only some updates have timed out, so that silence counts as a partition.

**Failed attempt.** A probe whenever a timed-out update meets a silent quorum gave 6.7 s. After a real partition it delayed the refusal beyond the limit of
`TestEndOfAPartitionWithoutAProbeLeavesTimeForTheChunks`.

**Test.** `TestDripAtTheDeadlineAddsAtMost8SecondsAtTrueSize` is expected to fail.
