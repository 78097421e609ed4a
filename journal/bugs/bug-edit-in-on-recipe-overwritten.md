# An edit in `on_recipe` is overwritten

Status: fixed

**Found by** a model-run tester.

**Symptom.** A head that the function had zeroed was back when the step returned.

**Cause.** The function ran before the round's load.

**Fix.** It runs after the load, and `evaluate` restores its edit.

**Test.** `test_edit_in_on_recipe_follows_load`.
