# A trainer with a fixed seed stalled on a migrated model 0

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** A run that a checkpoint of 0.2.0 had founded rolled back to round 0. Trainers with a fixed seed were then refused as `exact_replay` in every round.

**Cause.** A repeat needs the same base model hash, and the migration changes the hash of model 0.

**Fix.** The model of a round 1 without a step, and of a rollback to round 0, counts as the base of round 1.

**Test.** `TestUpdateOfRound1IsUnappliedOnlyOnTheMigratedInitialModel`.
