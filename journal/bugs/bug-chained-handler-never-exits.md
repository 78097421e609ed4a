# A handler that calls the previous one never ends the process

Status: fixed

**Found by** a model-run tester.

**Symptom.** The job published, and then trained and dropped steps until SIGKILL.

**Cause.** The previous handler was the client's, which only recorded the signal, because the program had a handler of its own.

**Fix.** Such a call enables the interruption 3 s after the signal. An exit at the next step was rejected: a handler may set a flag and also call the previous one, and its loop needs time to close the `Lab`.

**Test.** `test_handler_that_calls_previous_one_ends_process` in `test_termination_snapshots.py`.

**Cost.** A program with such a flag must call `close()` within 3 s. A call of the client's handler after `close()` still does nothing.
