# A validation across the deadline loses the whole round

Status: fixed

**Found by** a model-run tester.

**Symptom.** With evaluations of a third of a period, `Trainer` lost 2 of 10 rounds.

**Cause.** Without a snapshot, the load replaced the weights.

**Fix.** It adds their progress to the new model; [each step is accounted for](../client-step-accounting.md).

**Test.** `test_steps_before_gap_across_deadline_go_into_next_round`.

**Cost.** The lab is still `missing` in that round.
