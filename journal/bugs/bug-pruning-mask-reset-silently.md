# A frozen tensor that changed after the first update was reset without a warning

Status: open

- **Found by:** a model-run tester of the clients.
- **How it showed:** A loop pruned a boolean mask in round 2, and a restart reset it.
- **Cause:** Only the first update compared the frozen tensors.
- **Fix:** Partial. Every update compares those that have not been reported.
- **Cost and limits:** Each update reads all frozen tensors once more. This was not timed.
- **Open:** Only the process that changes the tensor warns, and a restart still loads the certified value. `Lab` cannot tell a mask from the lab's own checkpoint from a freshly initialized tensor, which it must replace, and the network stores no lab's frozen values. Leave such a tensor out of the genesis file, or set it again after `Lab()`.
- **Test:** `test_change_of_frozen_tensor_after_first_update_logs_warning` in `python/tests/test_invariant.py`.
  `test_pruned_frozen_mask_is_kept_or_reported_after_restart` is expected to fail.
