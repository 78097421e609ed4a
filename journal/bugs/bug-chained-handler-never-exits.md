# A handler that calls the previous one never ends the process

Status: open

**Found by** a model-run tester.

**Symptom.** The job published, and then trained and dropped steps until SIGKILL.

**Cause.** The previous handler was the client's, which only recorded the signal, because the program had a handler of its own.

**An undone fix.** Such a call enabled the interruption 3 s after the signal. But a handler may set a flag and also call the previous one, and a second tester's job was then ended while it wrote its checkpoint. That is worse than a wait for SIGKILL.

**Fix of the endless training.** The two kinds of handler call the client's in the same way, but only a loop without a flag keeps stepping. So a step that ends 20 s after the signal raises `SystemExit(143)`. No other code is interrupted, and the checkpoint of the second tester completes.

**Another option.** A handler that is a callable `int` of value 0 makes `signal.signal` return `SIG_DFL`, so that both kinds behave as without a `Lab`. But the first kind then kills the process before the upload, which is worse than a late exit.

**Cost.** A loop that sets a flag, also calls the previous handler, and reads its flag only after over 20 s of further steps, ends before its checkpoint.

**What remains.** A program that takes no further step, as during or after `close()`, still runs until SIGKILL.

**Test.** `test_handler_that_calls_previous_one_ends_process`, whose case `idle` is expected to fail. Its earlier form required the exit during a sleep, which is that case.
