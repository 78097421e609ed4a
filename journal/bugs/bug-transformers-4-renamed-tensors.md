# With Transformers 4, no lab could join a run of Gemma 3, LLaVA, PaliGemma or Qwen2-VL

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** `Lab` raised `ModelMismatchError` for `language_model.model.embed_tokens.weight` with Transformers 4.57.
- **Cause:** The client knew only the conversions of Transformers 5. Version 4 renames these tensors through the class's `_checkpoint_conversion_mapping`.
- **Fix:** The client applies that mapping to the network's names. A name that the module has takes precedence.
- **Test:** `test_names_are_converted_as_by_transformers_4` in `python/tests/test_directories.py` uses a stand-in module, because the tests have Transformers 5. All four models were also loaded once with 4.57.6.
