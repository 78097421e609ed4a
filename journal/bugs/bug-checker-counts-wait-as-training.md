# The checker counts the wait for a node as training time

Status: fixed

**Found by** a model-run tester, in the records of 600 real nodes.

**Symptom.** 19 labs [lost a round](bug-long-round-holds-back-trainers.md) while their nodes were not current. The checker called them `late`, and reported no violation. The simulator could not show the loss.

**Cause.** The record had only the end of the training, which follows the wait for a current node. The simulator's trainer did not wait for one.

**Fix.** Trainers record when they wait, and the checker subtracts that time. The simulator's honest trainers start a round only on a current node.

**Tests.** Three cases of `TestReportAccountsForEveryHonestLab`. `TestLongRoundCostsNoUpdateOfTheNext` now failed for the old node, with all three labs `lost`.
