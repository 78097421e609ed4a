# Nodes that are partitioned together across an early closing report a late deadline

Status: open

**Found by** the model that fixed the related find of a model-run tester of the core, by reading the code.

**How it shows.** A node that is cut off together with some of its neighbours takes the arrival of an early closing for its time.
It is then current with a deadline that is late by up to the partition's length, until f+1 samples lower it. `jinhollow train` and the Python client poll the advice and follow that correction.
In simulation a partition of 5 s gave an error of 3.9 s.

**Cause.** As for [a closing at the deadline](bug-late-deadline-after-short-cut.md): the node is never 2.5 s without input.

**Partial fix.** That fix also covers an early closing, if at most one full neighbour has sent input for 3.5 s.
With two or more, the bug remains: an idle node hears from only a few neighbours per second, and a light node with two active uplinks looks like one whose third is frozen.
A query after every early round would cost a call for each pair of nodes, and was not tried.

**Tests.** `TestEarlyClosingAfterAPartitionWithOnePeerNeedsSamples` passes. `TestPartitionWithTwoNeighborsAcrossAnEarlyClosingGivesNoLateDeadline` is expected to fail.
