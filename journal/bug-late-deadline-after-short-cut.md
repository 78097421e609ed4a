# Nodes that were partitioned together were current with a late deadline

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** A light node and one of 7 full nodes were cut off together for 4.5 s from just before a deadline. The next round's first current status had a deadline that was 4.3 s late, and `jinhollow train` got 409 `late`.

**Cause.** A closing counted as possibly late only after 2.5 s without any peer's input, and the two nodes kept sampling each other. The trainer [read the advice once](bug-publish-lead-zero-after-return.md).

**Fix.** A closing may also be late if it is 2 s overdue while at most one full neighbour, or half of them, has sent input within 2.5 s. The node is then not current until a quorum has reported the next deadline. In the tester's case the error is then under 0.2 s, and the update is accepted.
The rule misses [an early closing, and is off on saturated CPUs](bug-late-deadline-after-early-closing.md).

**Failed attempt.** Without the condition on the neighbours, the rule also applied in the saturated network of `TestConfirmedUpdatesAreTimelyOnSaturatedCPUs`, which then failed.
That test depends on its seed: its scenario failed on 28 of the seeds 1 to 48 before the attempt, and on 30 with it.

**Cost.** Such a node calls the full nodes once, and its next 202 waits for evidence that the header has spread. A lab that reaches no quorum is not current in that round.

**Test.** `TestOverdueClosingAfterAPartitionWithOnePeerNeedsSamples`.
