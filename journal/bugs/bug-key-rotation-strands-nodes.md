# Replacing all keys strands nodes

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** After one vote had replaced the keys of all full nodes, a node that lacked that round's model certificate never got it. Its peers refused
its old key, and it refused their new ones. With more than f such nodes no round finalized again.

**Cause.** Each node authenticated by one config, and switched at the model certificate. The alert also told operators to restart at the decision,
when the old keys still had to sign the model.

**Fix.** Between the decision of a change and the next one, the other roster's keys and addresses are guests, which may exchange certificates and
blobs by calls. That replaces the alternation between the two rosters, with its turns of a period. A full node reports a replaced or removed key only
with the model certificate. The first version stopped there. The seeded test then stranded a light node that restarted during the round and so lacked
even the decision. A poll for certificates is therefore repeated to an unknown key at a member's address, and only verified data is used. Cost: a
removed or replaced key can read certified data for one more round, and whoever listens at a member's address learns a polling node's round number.

**Test.** `TestNodeWithoutTheModelCertificateFollowsAKeyRotation`, `TestOfflineNodeFollowsAKeyRotation`, `TestRandomRosterChanges` and
`TestFormerKeyOnlyCallsForCertifiedDataDuringTheHandover`.
