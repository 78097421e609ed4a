# An echoed model is lost when its signers are removed

Status: fixed

**Found by** a model-run tester, on real nodes, before the echo was released.

**Symptom.** Three of five full nodes have slow downlinks. A round removes one fast node, which is then stopped, and the other fast node is killed. The round's model is certified, and no running node can get it.

**Cause.** With [the echo](bug-model-waits-for-slowest-full-node.md), only f+1 signers need store the aggregate. That suffices while each one that leaves counts as a fault. A removed node does not, nor does one that stops after the run's end.

**Fix.** No node echoes in a round whose decision has an amendment. No later change can precede the slow downloads, because a node opens a round only with the previous model, and a decision needs a quorum of those.
Retention, pins and rollbacks follow later decisions too, or need the model itself.

**Cost.** Such a round waits for a quorum's downloads, as in 0.5.0. In other rounds with an echo, a model has f+1 copies instead of a quorum's until the slow nodes have it, as accepted pieces do.

**Test.** `TestRoundWithAChangeWaitsForAQuorumThatStoresTheAggregate`.
