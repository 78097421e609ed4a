# The carried work of a fast lab was refused as `norm_too_large`

Status: fixed

**Found by** a model-run tester of the audit's fixes.

**Symptom.** A lab with 8 times the steps carried its work through 8 unmoved rounds, and lost all of it when the other labs returned.

**Cause.** The bound grew by one typical norm per carried round, but one round of a lab may have 32.

**Fix.** The bound grows by 32 typical norms per carried round. So a lab that continues its accepted update through unmoved rounds can be paid for a larger one. The aggregate still clips it.

**Test.** `TestNormLimitGrowsInProportionToTheCarriedRounds`.

**Since protocol version 5,** no check bounds an update's norm by the other labs', so the limit and its test are [deleted](../reputation.md#the-audit).
