# One proposal of version 4 split a network during its rolling upgrade

Status: fixed

- **Found by:** a model-run tester of the operator's tools.
- **How it showed:** With 4 of 7 full nodes upgraded, one proposed `protocol_version = 4`. The next 60 s had 6 rounds, and the other three nodes lost their updates after a 202.
- **Cause:** Upgraded nodes relayed the proposal on every new link. The previous release takes it for invalid, and disconnects the sender. Both releases negotiated version 3, so a node could not tell them apart.
- **Fix:** A link negotiates the newest version of both ends, and carries no proposal that needs a later one. The same run has 97 rounds and loses no update.
- **Cost:** A new proposal is parsed once more. No command lists the nodes that have not upgraded, and a quorum that approves too early still cuts them off.
- **Test:** `TestLinkHasTheNewestVersionOfBothEnds`, `TestProposalOfANewerVersionIsNotSupportedByThePreviousOne`, `TestPeerGetsAProposalOfANewerVersionOnlyAfterItsUpgrade`.
