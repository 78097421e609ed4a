# Nodes that were partitioned together were current with a late deadline

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** A light node and one of 7 full nodes were cut off together for 4.5 s from just before a deadline. The next round's first current status had a deadline that was 4.3 s late, and `jinhollow train` got 409 `late`.
A second tester cut off a light node and two of 7 full nodes with TCP resets. In 3 of 9 runs the deadline was 4.8 to 4.9 s late, until samples corrected it after 0.4 to 1.6 s.

**Cause.** A closing counted as possibly late only after 2.5 s without any peer's input, and the two nodes kept sampling each other. The trainer [read the advice once](bug-publish-lead-zero-after-return.md).

**Mitigation.** `jinhollow train` polls the advice, as the Python client does, so the first tester's case loses no update. A trainer that reads the advice once can still lose one.

**Failed attempts.**
- A closing counted as possibly late if it was 2 s overdue. That also applied in the saturated network of `TestConfirmedUpdatesAreTimelyOnSaturatedCPUs`, which then failed.
  That test depends on its seed: its scenario failed on 28 of the seeds 1 to 48 before the attempt, and on 30 with it.
- The same rule applied only if at most one full neighbour, or half of them, had sent input within 2.5 s. The error in the first case was then under 0.2 s.
  But reset links are no neighbours, so the rule missed the second case, and it [cost a lab with one neighbour a round](bug-one-neighbor-loses-round.md). It was removed.

**Fix.** A node suspects a partition if a full neighbour is silent or was disconnected in this round, and at most one has sent input within 3.5 s, or at most f once the closing is 2 s overdue.
After such a closing it asks a quorum for samples before it is current. That query times out, so a false suspicion costs no round.
Of 42 simulated partitions of a light node with one or two of 7 full nodes, 28 gave a first deadline that was over 1 s late, and 3 do now, all [at an early closing](bug-late-deadline-after-early-closing.md).

**Cost.** One query, and up to 3 s in which the node is not current, in each round after such a suspicion.

**Replaced.** The suspicion [could not be made complete](bug-late-deadline-after-early-closing.md), and was deleted when the deadline was specified as an upper bound.

**Test.** `TestDeadlineOfNodesThatWerePartitionedTogetherIsAnUpperBoundThatFalls`.
