# An adapter whose file lacks trained tensors founded a run that no lab could join

Status: open

- **Found by:** a model-run tester of the clients.
- **How it showed:** `genesis create` accepted LoRA with `bias="lora_only"`, and VB-LoRA with `save_only_topk_weights`.
- **Cause:** PEFT does not save those biases and logits. OFT and VeRA omit their biases even with `bias="all"`.
- **Fix:** `genesis create` refuses such a directory, and names the option.
- **Cost and limits:** Only the biases of adapted modules are checked, and only if `base_model_name_or_path` is a local directory. Otherwise `Lab` reports the missing tensor.
- **Test:** `test_adapter_directory_is_joinable_or_refused` in `python/tests/test_directories.py`.
- **Open:** A base model that is not local. `test_adapter_of_remote_base_model_is_joinable_or_refused` is expected to fail.
