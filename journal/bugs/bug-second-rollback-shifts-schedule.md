# A second rollback shifts a voted recipe's learning rate

Status: fixed

**Found by** a model-run tester.

**Symptom.** The model of round 19 had the factor 0.5, and 0.3 after a rollback to it.

**Cause.** `first_step_count` followed from the last rollback only.

**Fix.** `GET /v1/rounds/{r}/progress` lists the rollbacks, and the client follows the model's ancestors to the recipe's start.

**Test.** `test_recipe_starts_from_ancestor_of_model`.
