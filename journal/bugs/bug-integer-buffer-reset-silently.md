# With `include_frozen`, a trainer's restart reset its integer counters

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A restarted trainer loaded its checkpoint, and `Lab` set a step counter from 20 to 0 without a warning.
- **Cause:** A regression from [freezing integer tensors](bug-include-frozen-omits-integer-buffers.md), which each `Lab` loads.
- **Fix:** An integer or boolean tensor of one element stays local, with a warning from `save_model`. `Lab` warns if a larger one has changed at the first update.
- **Cost and limits:** A restart still resets a larger one, like any frozen tensor.
- **Test:** `test_integer_counter_stays_local_and_changed_mask_is_reported` in `python/tests/test_invariant.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
