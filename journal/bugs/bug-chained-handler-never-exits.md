# A handler that calls the previous one never ends the process

Status: open

**Found by** a model-run tester.

**Symptom.** The job published, and then trained and dropped steps until SIGKILL.

**Cause.** The previous handler was the client's, which only recorded the signal, because the program had a handler of its own.

**An undone fix.** Such a call enabled the interruption 3 s after the signal. But a handler may set a flag and also call the previous one, and a second tester's job was then ended while it wrote its checkpoint. That is worse than a wait for SIGKILL.

**Test.** `test_handler_that_calls_previous_one_ends_process` is expected to fail.
