# A `Lab` that starts in the round of a recipe vote takes the change for a later one

Status: fixed

**Found by** a model-run tester, who saw the two hashes differ, but not the error.

**Symptom.** While that round aggregates, `GET /v1/network` has the new recipe and the status the old one.

**Cause.** `Lab()` took its recipe from the former, and compared it with the latter in its first round, which raises `RecipeChangedError`.

**Fix.** It waits until both agree.

**Test.** `test_lab_that_starts_in_round_of_recipe_vote_waits_for_its_end`, with a mock of the node.
