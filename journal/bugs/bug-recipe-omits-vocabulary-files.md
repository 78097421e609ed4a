# The recipe did not commit to some tokenizers' files

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A lab with another `tekken.json` joined without an error, and `model export --template` accepted its directory. A tester of the first fix showed the same for `tiktoken.model`, which is now covered, with `normalizer.json`.
- **Cause:** The pattern of tokenizer files lacked that name, `*.spm`, and a dozen names in the `VOCAB_FILES_NAMES` of Transformers 5.17.
- **Fix:** The recipe hashes them. `init` and `--template` still match a recipe that lacks them.
- **Cost:** Such a directory gives another genesis file than with an earlier release. An existing run still does not check these files.
- **Tests:** `TestRecipeCommitsToVocabularyFiles` and `TestFindRecipeOfEarlierRelease` in `internal/huggingface`.
