# SIGTERM is ignored after an asyncio loop has had a signal handler

Status: fixed

**Found by** two model-run testers.

**Symptom.** Four signals in 20 s had no effect: the job neither published nor exited.

**Cause.** The loop replaces the wakeup descriptor, and sets it to -1 when it closes. The client's handler recorded nothing itself, so it only suppressed the default action.

**Fix.** The handler records the signal. Each step and each training pass installs the descriptor and the handler again. Once the descriptor was replaced, a proxy of the program's own handler records the signal too.
The first version installed it only at a step. Two of 40 random runs then missed a signal in a native backward pass.

**Test.** The three cases with a closed event loop in `test_preemption.py`.

**Cost.** A few system calls per step. Between a loop's end and the next training pass, a main thread in native code delays the signal until it returns.
