# A frozen teacher was compared with the recipe

Status: fixed

**Found by** a model-run tester of Hugging Face models.

**Symptom.** A distilling lab could not start, and a matching teacher hid a student that differed.

**Cause.** The check took the first Transformers model in the module.

**Fix.** It takes the one with the trainable parameters, or the base model of the trained adapter.

**Test.** `test_recipe_is_compared_with_student_and_not_teacher` in `python/tests/test_directories.py`.
