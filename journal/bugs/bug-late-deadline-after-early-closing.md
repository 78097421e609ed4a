# Nodes that are partitioned together across an early closing report a late deadline

Status: fixed

**Found by** the model that fixed the related find of a model-run tester of the core, by reading the code.

**How it shows.** A node that is cut off together with some of its neighbours takes the arrival of an early closing for its time.
It is then current with a deadline that is late by up to the partition's length, until f+1 samples lower it. `jinhollow train` and the Python client poll the advice and follow that correction.
In simulation a partition of 5 s gave an error of 3.9 s.

**Cause.** As for [a closing at the deadline](bug-late-deadline-after-short-cut.md): the node is never 2.5 s without input.

**Failed attempt.** A node suspected a partition if at most one full neighbour had sent input for 3.5 s. With two or more that cannot work: an idle node hears from only a few neighbours per second,
and a light node with two active uplinks looks like one whose third is frozen.

**Fix.** The wrong answer was to present an upper bound as exact, and to answer 202 by it. `seconds_to_deadline` is now specified as an upper bound that only falls, a 202 predicts nothing, and the suspicion is deleted.
The first value can still be late; samples correct it within 4 s.

**Test.** `TestDeadlineOfNodesThatWerePartitionedTogetherIsAnUpperBoundThatFalls` requires that bound, and that no update is lost.
