# An adapter that adds tokens to a tied model founded a run that no lab could join

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With resized embeddings and `trainable_token_indices`, every `Lab` raised `ModelMismatchError` for the head's `trainable_tokens_delta`.
- **Cause:** PEFT saves that tied copy without the adapter's name, which the client removed only from the middle of a name.
- **Fix:** The client matches both copies, and loads the one that PEFT loads. Also, `load_model` no longer takes a buffer that is computed from a parameter for trainable, and `Lab` ignores a parameter without elements.
- **Test:** `test_tied_trainable_tokens_are_loaded_as_by_peft` in `python/tests/test_directories.py`, and `test_trainable_parameter_without_elements_is_ignored` in `python/tests/test_invariant.py`.
