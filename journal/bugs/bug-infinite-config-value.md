# No Mamba-2 model could start

Status: fixed

**Found by** a model-run tester of Hugging Face models.

**Symptom.** `Lab()` raised a validation error for `time_step_limit`.

**Cause.** The recipe stores infinity as `{"__float__": "Infinity"}`, which Transformers decodes only in a file.

**Fix.** The client decodes it, so existing recipes work.

**Test.** `test_configuration_with_infinity_matches_its_recipe` in `python/tests/test_directories.py`.
