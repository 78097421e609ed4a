# The recipe omits a model's imported code

Status: open

- **Found by:** a model-run tester of storage and recipes, on real processes.
- **How it showed:** Two directories differed only in a `layers.py` that `modeling_custom.py` imports. `Lab` and `model export --template` accepted both.
- **Cause:** `tokenizerPattern` matches three prefixes. Transformers loads any module that `auto_map` names, and its relative imports.
- **Attempts:** None. A fix would hash those modules, as a further entry of `laterPatterns`.
- **Test:** `TestRecipeCommitsToImportedCode` is expected to fail.
