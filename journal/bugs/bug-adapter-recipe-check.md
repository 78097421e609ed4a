# The recipe check passed a wrong adapter, and refused a right one

Status: fixed

**Found by** a model-run tester of Hugging Face models.

**Symptom.** Another revision of the base model, an `alpha_pattern` and plain LoRA in a PiSSA run passed. A pinned revision, `pretraining_tp = 2` and
`layer_replication` were refused.

**Cause.** The check hashed the cached `main` branch, iterated only over the recipe's keys, exempted every `init_` key, and compared values that PEFT
changes.

**Fix.** It hashes the loaded revision, compares dictionaries of data whole, compares an initialization that changes the base model, gives switches
that the recipe lacks their defaults, and skips the two keys that PEFT changes.

**Test.** `test_adapter_is_compared_as_it_was_loaded` in `python/tests/test_directories.py`.
