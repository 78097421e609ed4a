# The recipe check ignored keys that change the function

Status: fixed

**Found by** a model-run review of the client.

**Symptom.** `Lab` trained a T5 with another `decoder_start_token_id`, a RoBERTa with another `pad_token_id` and a MobileNetV2 with another `output_stride`.

**Cause.** It ignored every key that matches `*_token_id` or `output_*`.

**Fix.** It ignores only the switches for further outputs, and the three token ids that `Trainer` aligns with the tokenizer. A padding index with which the embeddings
were constructed is compared.

**Test.** `test_token_ids_and_output_keys_that_change_function_are_compared` and `test_padding_index_is_compared_after_configuration_is_aligned` in `python/tests/test_directories.py`.
