# A model with an injected adapter could not join a run that an adapter's directory founded

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** After `add_adapter` of Transformers or `inject_adapter_in_model` of PEFT, `Lab` raised `ModelMismatchError` for every tensor.
- **Cause:** The names in an adapter's file start with `base_model.model.`, which only a `PeftModel` has.
- **Fix:** Any other module with an adapter also matches the names with that prefix.
- **Test:** `test_adapter_directory_is_bound_to_injected_adapter` in `python/tests/test_directories.py`.
