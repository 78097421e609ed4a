# A buffer from inference mode ended training at the next load

Status: fixed

- **Found by:** a model-run tester of the client fixes.
- **How it showed:** A validation in `torch.inference_mode` assigned a persistent float buffer. The next load raised `Inplace update to inference tensor outside InferenceMode`.
- **Cause:** `Replicas.write_tensors` wrote in the caller's mode.
- **Fix:** It writes an inference tensor in inference mode, as `load_model` does.
- **Test:** `test_buffer_that_is_assigned_in_inference_mode_is_loaded` in `python/tests/test_invariant.py`.
