# After SIGTERM inside a step, the shards of an update differ by a step

Status: fixed

**Found by** a model-run tester of the client.

**Symptom.** It showed in 5 of 116 random runs of FSDP2.

**Cause.** A handler's exception left each rank anywhere in or before its step, and each rank copied what it had.

**Fix.** The ranks enter a step at a barrier, and the handlers of SIGTERM and SIGCHLD wait until it has ended. The [snapshot](../client-termination-thread.md) follows the last step that all ranks have entered.

**Test.** "exit inside the step of one rank" in `test_preemption.py`. Every case there checks that all values of each update have the declared number of steps.

**Cost.** That of the [design](../client-termination-thread.md#costs).
