# A frozen tensor that changed after the first update was reset without a warning

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A loop pruned a boolean mask in round 2, and a restart reset it.
- **Cause:** Only the first update compared the frozen tensors.
- **Fix:** Partial. Every update compares those that have not been reported.
- **Cost and limits:** Each update reads all frozen tensors once more. This was not timed.
- **Open:** Only the process that changes the tensor warns, and a restart still loads the certified value. `Lab` cannot tell a mask from the lab's own checkpoint from a freshly initialized tensor, which it must replace, and the network stores no lab's frozen values. Leave such a tensor out of the genesis file, or set it again after `Lab()`.
- **Fix.** A frozen tensor that has changed raises at the next publish, so a loop must declare its mask in `local`, which is never loaded. A `Lab` that replaces the values of a frozen buffer logs a warning. See [declared tensors](../declared-tensors.md).

**Test.** `test_changed_module_is_refused_before_publishing` and `test_local_mask_survives_restart_and_frozen_one_is_loaded` in `python/tests/test_invariant.py`.
