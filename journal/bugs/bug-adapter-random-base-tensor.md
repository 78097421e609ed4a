# If an adapter's base directory lacked a tensor, each lab trained on another base model

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A LoRA classifier used a BERT directory without a pooler. All updates were accepted, and the export's logits differed from the labs' by up to 0.15.
- **Cause:** Transformers initializes a missing tensor randomly at each load, and PEFT freezes it. The recipe commits only to the files.
- **Fix:** `Lab` raises `ModelMismatchError` for a frozen parameter that `from_pretrained` reports as missing, unless the network has it or its values are all equal.
- **Cost and limits:** An unused parameter is refused too, except for [a pooler](bug-unused-pooler-refused.md). If Transformers has not marked a frozen parameter as loaded, `Lab` loads the base model again on the meta device. The check needs a recipe with `base_model`.
- **Test:** `test_adapter_with_frozen_tensor_that_base_model_lacks_is_refused` in `python/tests/test_directories.py`.
