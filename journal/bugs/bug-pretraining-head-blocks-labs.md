# A masked language model could not join a run that its pretraining directory founded

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** `Lab` raised `ModelMismatchError` for `BertForMaskedLM`, because the network had `bert.pooler.*` and `cls.seq_relationship.*`.
- **Cause:** Only the tensors that a class [declares as ignored](bug-ignored-checkpoint-tensors.md) could be absent from the module.
- **Fix:** A masked language model may also lack the pooler and the sentence head. It publishes them as zero.
- **Limits:** Any other absent tensor still raises, such as the prediction head for `AutoModel`. It usually means that the lab trains another function than the others.
- **Test:** `test_pretraining_directory_is_bound_to_masked_language_model` in `python/tests/test_directories.py`.
