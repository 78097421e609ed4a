# The client ends the process before the program's handler has run

Status: fixed

**Found by** a model-run tester who followed the manual.

**Symptom.** The signal came in a backward pass of 12 s. The client published and called `os._exit` after 6.9 s, so the handler never ran and there was no checkpoint.

**Cause.** The watchdog could publish only by stopping the main thread for good, because its last load wrote to the model.

**Fix.** Publishing only reads the model, in [a thread of each rank](../client-termination-thread.md). The timeouts that ended a program with a handler are deleted.

**Test.** "flag in a native backward pass" in `test_preemption.py`. The mode `ignored_flag` of `test_termination.py` now expects that the loop goes on, and that its steps are counted as dropped.

**Cost.** A program whose handler ignores the signal runs until it is killed, as it does without a `Lab`.
