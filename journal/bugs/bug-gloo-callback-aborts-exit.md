# A rank that SIGTERM interrupts in a message of the client aborts at its exit

Status: fixed

**Found by** the random runs of `python/tests/preemption.py`.

**Symptom.** The process died of SIGABRT with "terminate called after throwing an instance of gloo::IoException".

**Cause.** Probably the Python callback of the abandoned operation: a Gloo thread calls it when the peer exits, and cannot take the interpreter lock during the finalization.

**Fix.** The wait polls `Work.wait` with a timeout, and has no callback.

**Test.** Every case of `test_preemption.py` checks the exit codes. The abort is a race, so no case forces it.

**Cost.** None.
