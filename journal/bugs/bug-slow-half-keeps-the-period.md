# With half of the full nodes on slow links, rounds lose updates and the period stays

Status: open

**Found by** a model-run tester of the [period requests](../period-exponent.md#version-6-the-full-nodes-request-the-period), on real nodes and kernel TCP.

**Symptom.** Two of four full nodes have links of 2 Mbit/s, with eight updates of 0.4 MB and a period of 10 s. Of 32 rounds, 31 lost updates, and the exponent stayed 0.
A fixed period of 40 s lost none. With all four nodes on such links, the period grows after round 2.

**What is known.** Both slow nodes must request the longer period. A build with logging showed, in four rounds that lost one to four updates:

- The slow nodes' request windows were full for at most 1.8 s of a grace period of 3.75 s, and no node found an overdue update. So no round counted as overloaded.
- Their transfer samples were 0.6 to 5.2 s, which fit the period. The fast nodes measured up to 9.4 s.
- In the round that lost four updates, the slow nodes saw enough endorsements for seven.

So the endorsements probably exist, and reach the others after their cuts, behind the bulk data on the slow uplinks. That is not confirmed.

**What would not work.** A floor on the sample after two overloaded rounds, because no round counts as overloaded.

**Test.** `TestOverloadOfHalfOfTheFullNodesLengthensThePeriod` is expected to fail. The simulator loses nothing at 2 Mbit/s, and since the requests for results are bounded by the link, nothing at 1 Mbit/s.
So the test has 0.7 Mbit/s, where most rounds lose updates. Whether that has the same cause is not known.
