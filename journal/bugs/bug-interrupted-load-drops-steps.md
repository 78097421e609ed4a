# An exception inside a load drops the steps that overlapped the last round

Status: fixed

- **Found by:** an independent test that raised an exception at each line of a step.
- **How it showed:** A SIGTERM handler called `sys.exit` while a model was being loaded. The job ended with certified weights, and did not publish the steps since its last update.
- **Cause:** The load rebases each tensor in place, so an interrupted one could not be repeated.
- **Fix:** A load computes each block before it writes it, and counts the finished ones, so it can be completed. The schedule enters a round in one assignment.
- **Test:** `test_steps_are_published_after_exception_in_any_function` in `python/tests/test_interrupts.py`, with `is_loading`.
