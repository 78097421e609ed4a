# Nodes that are partitioned together across an early closing report a late deadline

Status: open

**Found by** the model that fixed the related find of a model-run tester of the core, by reading the code.

**How it shows.** A node that has had input from only one peer for 5 s takes the arrival of an early closing for its time. So does, for any closing, a node with recently saturated CPUs, or one that is cut off together with most of its neighbours.
It is then current with a deadline that is late by up to the partition's length, until f+1 samples lower it. `jinhollow train` and the Python client poll the advice and follow that correction.
Only a unit test has shown this.

**Cause.** The two signs of a late closing are 2.5 s without any input, and [silent neighbours 2 s after the own deadline](bug-late-deadline-after-short-cut.md). Neither applies.

**Options, none of them tried.** A node has too few neighbours to require recent input from a quorum. A query after every early round would cost a call for each pair of nodes.

**Test.** `TestEarlyClosingAfterAPartitionWithOnePeerNeedsSamples` is expected to fail.
