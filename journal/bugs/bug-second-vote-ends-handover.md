# After a handover, the next removal of a full node lost the older checkpoints

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** One vote replaced all full nodes, and a second removed one of the new ones. 70 rounds later no full node had three checkpoints that retention keeps and that the running former nodes listed.

**Cause.** `ListFormerFullNodes` returned only the nodes of the last change that dropped any. The recipe and the evidence use the same list.

**Fix.** It returns the former full nodes of all earlier rosters. Cost: a search also calls those that have long been shut down, and may wait for them.

**Test.** `TestFormerFullNodesRemainSourcesAfterALaterRemoval`.
