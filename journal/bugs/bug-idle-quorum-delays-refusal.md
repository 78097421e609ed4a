# An idle quorum delayed a refusal by 3 s

Status: fixed

**Found by** a model-run reader of the tests: the limit of a test had been raised from 9.8 to 10.3 s after it failed.

**How it showed.** With four labs that drip from just before the deadline, the decision took up to 9.9 s in simulation. It took 6.7 s before [the wait after a partition](bug-short-split-refuses-at-healing.md). No update was lost.

**Cause.** Nodes that have given their verdicts are silent. No probe ran while only some updates had timed out, so that silence counted as a partition.

**Failed attempt.** A probe whenever a timed-out update meets a silent quorum gave 6.7 s. After a real partition it delayed the refusal beyond the limit of
`TestEndOfAPartitionWithoutAProbeLeavesTimeForTheChunks`.

**Fix.** `checkSilence` sends such a probe shortly before the silence would count, and an unanswered one restarts no timeout. The decision takes 6.7 s again.
It was run only in simulation.

**Cost.** Each probe costs a note of every silent full node. A node stops these probes after 12 notes in a round, and the 3 s then apply again.

**Since then** [one rule](../waiting-for-updates.md) has replaced this fix.

**Tests.** `TestDripHoldsOnlyTheTwoRoundsThatStartItsBackoff`.
