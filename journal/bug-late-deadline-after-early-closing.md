# Nodes that are partitioned together across an early closing report a late deadline

Status: open

**Found by** the model that fixed the related find of a model-run tester of the core, by reading the code.

**How it shows.** A node that has had input from only one peer for 5 s takes the arrival of an early closing for its time.
It is then current with a deadline that is late by up to the partition's length, until f+1 samples lower it. `jinhollow train` and the Python client poll the advice and follow that correction.
Only a unit test has shown this.

**Cause.** As for [a closing at the deadline](bug-late-deadline-after-short-cut.md): the node is never 2.5 s without input.

**Options, none of them tried.** A node has too few neighbours to require recent input from a quorum. A query after every early round would cost a call for each pair of nodes.

**Test.** `TestEarlyClosingAfterAPartitionWithOnePeerNeedsSamples` is expected to fail.
