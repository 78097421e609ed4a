# A lab of weight 0 keeps old alerts

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** Fifty rounds after its weight became 0, a lab was still told of an exclusion or a rollback.

**Cause.** The alerts took the lab's last recent round for the network's, but that list omits rounds of weight 0.

**Fix.** Both alerts compare with the last decided round that was not paused. It has no cost.

**Test.** `TestLabWithWeightZeroKeepsNoOldAlert`.
