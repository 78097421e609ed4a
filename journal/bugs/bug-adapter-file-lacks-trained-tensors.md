# An adapter whose file lacks trained tensors founded a run that no lab could join

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** `genesis create` accepted LoRA with `bias="lora_only"`, and VB-LoRA with `save_only_topk_weights`.
- **Cause:** PEFT does not save those biases and logits. OFT and VeRA omit their biases even with `bias="all"`.
- **Fix:** `genesis create` refuses such a directory, and names the option. It reads the base model's biases from the directory that the adapter names, or from the Hub's local cache. Without either, it refuses every `bias` except `"none"`, and `"all"` for LoRA, AdaLoRA and BOFT.
- **Cost and limits:** Without the base model's safetensors files, the option is refused even if that model has no bias; `"none"` is then equivalent. Existing genesis files are not checked. With the files, only the biases of adapted modules are checked, and `Lab` reports any other missing tensor.
- **Tests:** `test_adapter_directory_is_joinable_or_refused`, `test_adapter_of_remote_base_model_is_joinable_or_refused` and `test_biases_of_hub_base_model_are_read_from_cache` in `python/tests/test_directories.py`.
