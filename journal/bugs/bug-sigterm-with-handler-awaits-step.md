# With a handler, SIGTERM publishes nothing until the next step

Status: fixed

**Found by** a model-run tester who followed the manual.

**Symptom.** A `Trainer` with `enable_jit_checkpoint` got the signal in an evaluation of 40 s, and SIGKILL 30 s later. The round's 50 steps were lost without a log line.

**Cause.** The watchdog stood down if the main thread ran Python and the program had a handler. Only a step then published.

**Fix.** Publishing is the work of [a thread of each rank](../client-termination-thread.md), whatever the main thread does.

**Test.** "flag between the steps of Trainer" and "next round is not loaded" in `test_preemption.py`.

**Cost.** The step that is running at the signal is no longer published. It is reported.
