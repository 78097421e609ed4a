# `load_model` raised for a buffer from `torch.inference_mode`

Status: fixed

- **Found by:** a model-run tester of the clients, as a lead.
- **How it showed:** `load_model` raised `Inplace update to inference tensor outside InferenceMode` for an integer buffer that was created in that mode. A call inside the mode turned an expanded buffer into such a tensor, so a later call outside it raised too.
- **Cause:** The copy, and the allocation that removes a tensor's internal overlap, ran in the caller's mode.
- **Fix:** Both run in the mode in which the tensor was created.
- **Test:** `test_buffers_are_loaded_in_and_after_inference_mode` in `python/tests/test_weights.py`.
