# An export dropped named chat templates

Status: fixed

**Found by** a model-run tester of Hugging Face models.

**Symptom.** After `model export --template`, a prompt with tools was rendered by the default template.

**Cause.** The export and the recipe skipped every subdirectory, including `additional_chat_templates/`.

**Fix.** The export copies that directory, and a new recipe commits to its files. A recipe without such files does not check them, so earlier networks
accept their directories as before.

**Test.** `TestRecipeCommitsToNamedChatTemplates`, and `test_export_is_tied_model_of_labs` in `python/tests/test_directories.py`.
