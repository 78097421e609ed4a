# A lost quorum caused an alert about slow links

Status: fixed

**Found by** a model-run tester who checked request histories.

**Symptom.** After a split of 13 s, nodes reported that the full nodes' links need 14 s for a round's updates, and advised an earlier publish.

**Cause.** The transfer time included an outage between the headers and the endorsements.

**Fix.** It omits every gap of over 6 s, plus the time of 16 chunks, in which the node stores no chunk and sees no new endorsement. It has no cost.

**Test.** `TestOutageIsNoTransferTime`.
