# With randomized PiSSA, each lab trained on another base model

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With `init_lora_weights="pissa_niter_2"`, the export's logits differed from every lab's.
- **Cause:** PEFT subtracts a randomized SVD from the base model at each load, and the recipe commits only to the base model's files.
- **Fix:** `Lab` raises `ModelMismatchError` for such a recipe, and names `pissa`, which is deterministic. `genesis create` refuses the adapter's directory.
- **Cost:** An existing run with that recipe cannot continue with this client.
- **Test:** `test_adapter_with_randomized_base_model_is_refused` in `python/tests/test_directories.py`, and `TestAdapterWithRandomizedBaseModelIsNotTrainable` in `internal/huggingface`.
