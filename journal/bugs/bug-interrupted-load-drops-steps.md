# An exception inside a load drops the steps that overlapped the last round

Status: open

- **Found by:** an independent test that raised an exception at each line of a step.
- **How it showed:** A SIGTERM handler called `sys.exit` while a model was being loaded. The job ended with certified weights, and did not publish the steps since its last update.
- **Cause:** The load rebases each tensor in place, so an interrupted one cannot be repeated. Only replacing the program's handler could defer the exception.
- **Workaround:** Install no handler, or one that sets a flag.
- **Test:** `test_overlapped_steps_are_published_after_exception_in_load` in `python/tests/test_interrupts.py` is expected to fail.
