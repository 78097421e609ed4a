# `genesis create` refused a valid adapter whose base checkpoint stores causal masks

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** LoRA with `bias="all"` on a GPT-2 checkpoint was refused for lacking `h.0.attn.bias`, a mask buffer.
- **Cause:** A regression from [the check of omitted biases](bug-adapter-file-lacks-trained-tensors.md), which identified a bias by its name alone.
- **Fix:** The check considers only base tensors of rank 1.
- **Test:** `TestCausalMaskIsNotAnOmittedBias` in `internal/huggingface/weights_test.go`.
