# An exception in `evaluate` under FSDP2 dropped local progress, or hid itself

Status: fixed

- **Found by:** a model-run trial of 0.4.0.
- **How it showed:** If all ranks raised in a forward pass, the root module's parameters kept the certified values. If one did, Gloo aborted without showing the exception.
- **Cause:** FSDP2 does not reshard during a forward pass. The failed rank also began to gather while the others were still evaluating.
- **Fix:** A failed rank logs its exception, and waits on the control group for up to 30 s. `reset_iter_state` precedes the restore.
- **Test:** `test_error_in_sharded_evaluation_on_all_ranks_keeps_local_progress` and `test_error_in_sharded_evaluation_on_one_rank_is_raised` in `python/tests/test_rank_failures.py`.
