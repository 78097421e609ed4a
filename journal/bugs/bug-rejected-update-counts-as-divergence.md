# The client treats a lost delivery as a divergence

Status: fixed

**Found by** a model-run tester.

**Symptom.** With 8 fragments, five of nine labs were `rejected` in one round. They withheld their next updates, the period grew eightfold, and the model stood still for 96 s at a period of 4 s.

**Cause.** `rejected` reset the optimizer and all fragments. An update then needed a third of 8 periods of training, counted in seconds, so each doubling of the period doubled that.

**Fix.** A rejected update is carried like a missing one; [each step is accounted for](../client-step-accounting.md). Training is counted in the periods of its own rounds.

**Test.** `test_rejected_update_is_no_divergence`.
