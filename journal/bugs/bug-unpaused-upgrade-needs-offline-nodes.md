# An upgrade without the pause stalls while a full node is offline

Status: open

**Found by** a model-run tester, on real processes.

**Symptom.** One of four full nodes is offline. The other three are upgraded while a round aggregates, after one has signed its model. The round stalls until the fourth returns. The status recommended `model recompute`, which is refused.

**Cause.** The two others cannot compute a model of the earlier version, and the skip needs three requests from nodes that have not signed that model.

**Why no rule of the agreement fixes it.** Two signers of a model could be the online one and the offline one, and either of the other two may be faulty and have signed it in secret. A certificate may then exist, so a skip could be a second one.
Following the single signer would let one faulty node choose the model. Only computing the model again is safe, and that needs the previous release's aggregation and scores beside the present ones, which [one version at a time](../version-5.md) removed. That was not attempted.

**What changed.** The status now asks for further full nodes. The documented upgrade, with the pause, is not affected.

**Tests.** `TestInterruptedRoundWithOneSignerFinishesWhileFNodesAreDown` is expected to fail. `TestStalledInterruptedRoundAsksForFurtherFullNodes` checks the advice.
