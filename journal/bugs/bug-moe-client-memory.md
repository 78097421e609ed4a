# A mixture of experts needed 12 bytes per parameter

Status: fixed

**Found by** a model-run tester of Hugging Face models.

**Symptom.** The client held 11.7 bytes per parameter instead of 8. By the code, its indexes also wrapped above 2^31 converted elements.

**Cause.** It kept one int32 index per converted element, and numbered all tensors together.

**Fix.** Regular indexes are stored as strides. Layers are traced in batches, with int64 for a layer of 2^31 elements or more; no model of that size
was run.

**Test.** `test_experts_are_traced_by_layer_and_keep_no_indexes` in `python/tests/test_directories.py`.
