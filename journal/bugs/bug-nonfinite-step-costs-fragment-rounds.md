# With 8 fragments, one NaN step costs three rounds

Status: fixed

**Found by** a model-run tester.

**Symptom.** The lab was `missing` in the round of the step, and in the next two.

**Cause.** The restore reset all fragments, and an update then needed a third of 8 periods of training.

**Fix.** The required time counts from the restore, as it does from the start of a run. That also holds after a rollback, when all labs were waiting.

**Test.** `test_fault_costs_no_further_round_with_fragments`.

**Cost.** That lab's next 7 updates are smaller than the others'. The restore still drops the unpublished steps of all fragments.
