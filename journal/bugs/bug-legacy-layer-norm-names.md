# With Transformers 4, no lab could join a run whose checkpoint has `LayerNorm.gamma`

Status: fixed

- **Found by:** a model-run tester of the client fixes.
- **How it showed:** `Lab` raised `ModelMismatchError` for `bert.embeddings.LayerNorm.beta` with Transformers 4.57, although `from_pretrained` loaded the directory.
- **Cause:** Version 4 converts `LayerNorm.gamma`, `LayerNorm.beta`, `weight_g` and `weight_v` for every model, apart from [the mapping of the class](bug-transformers-4-renamed-tensors.md).
- **Fix:** The client converts these four suffixes. A name that the module has takes precedence.
- **Test:** `test_legacy_suffixes_are_converted_as_by_transformers_4` in `python/tests/test_directories.py` uses a stand-in module. BERT also joined a run once with 4.57.6.
