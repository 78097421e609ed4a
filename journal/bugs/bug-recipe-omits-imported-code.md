# The recipe omits a model's imported code

Status: fixed

- **Found by:** a model-run tester of storage and recipes, on real processes.
- **How it showed:** Two directories differed only in a `layers.py` that `modeling_custom.py` imports. `Lab` and `model export --template` accepted both.
- **Cause:** `tokenizerPattern` matches three prefixes. Transformers loads any module that `auto_map` names, and its relative imports.
- **Fix:** The recipe hashes every `.py` file of the directory and of the subdirectories that `auto_map` names, also those of a base model. Other subdirectories are left out, because they may hold a trainer's checkpoints. Recipes of earlier releases are checked as before.
- **Test:** `TestRecipeCommitsToImportedCode`.
