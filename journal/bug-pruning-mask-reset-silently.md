# A frozen tensor that changed after the first update was reset without a warning

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A loop pruned a boolean mask in round 2, and a restart reset it.
- **Cause:** Only the first update compared the frozen tensors.
- **Fix:** Every update compares those that have not been reported.
- **Cost and limits:** Each update reads all frozen tensors once more. This was not timed. Only the process that changes the tensor warns. A restart still loads the certified value.
- **Test:** `test_change_of_frozen_tensor_after_first_update_logs_warning` in `python/tests/test_invariant.py`.
