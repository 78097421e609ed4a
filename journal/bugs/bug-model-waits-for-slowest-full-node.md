# With f full nodes down, every model waits for the slowest full node

Status: open

**Found by** a model-run tester, on real nodes with emulated links.

**Symptom.** Three of four full nodes have 100 Mbit/s and one has 1.2. With a fast one down, the other two hold the decision within a second, and the model after 76 to 84 s.

**Cause.** The model certificate needs a quorum, and a node signs only when it has the whole aggregate.

**Failed attempt: an echo,** in the commit "Let a full node with a slow downlink echo the model of f+1 others". A node that was still receiving the aggregate 3 s after f+1 nodes had signed one statement
signed it too, if it had the node's decision and attested roots. The test below and the tester's script passed. It is undone, for these reasons:

- Such a certificate proves one honest node that has computed the model and stores its aggregate, instead of f+1. That is a weaker guarantee, and no fix avoids it, because f+1 signers may be all that are fast.
- With a plain timeout, `TestEveryNodeNamesAnAttestedStripeThatNoPeerSupplies` certified a model that no node served. After a removal, a tester [lost one](bug-echo-and-removal-lose-model.md) with a single fault.
- A tester showed that the wait only moves: the next round's decision needs the slow node, which opens that round only with the model.

**Tests.** `TestModelIsTimelyWithoutAFastFullNode` is expected to fail. `TestModelIsTimelyWithoutTheSlowestFullNode` is its control.
