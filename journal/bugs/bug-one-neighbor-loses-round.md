# A lab with one neighbour lost the round after an overdue closing

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** A light lab reached only one of 4 full nodes. Two others paused for 3.5 s across a deadline. The lab was `catching_up` for all of the next round, and its update was `missing`.

**Cause.** An unreleased fix for [a late deadline](bug-late-deadline-after-short-cut.md) took one active neighbour at an overdue closing for a partition. The node then queried a quorum, which it did not reach.

**Fix.** That rule is removed. The tester's case then loses no update.

**Cost.** The late deadline is open again.

**Test.** `TestOverdueClosingWithOnlyOneNeighborNeedsNoSamples`.
