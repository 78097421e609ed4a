# An echoed model is lost when its signers are removed

Status: fixed

**Found by** a model-run tester, on real nodes, before the echo was released.

**Symptom.** Three of five full nodes have slow downlinks. A round removes one fast node, which is then stopped, and the other fast node is killed. The round's model is certified, and no running node can get it.

**Cause.** With [the echo](bug-model-waits-for-slowest-full-node.md), only f+1 signers needed to store the aggregate. That suffices while each one that leaves counts as a fault. A removed node does not, nor does one that stops after the run's end.

**Fix.** The echo is removed. A first fix only left it out of rounds with an amendment, after which the tester's script passed.

**Cost.** The model again waits for a quorum's downloads, as in 0.5.0.

**Test.** `TestCertificateWaitsForAQuorumThatStoresTheAggregate`.
