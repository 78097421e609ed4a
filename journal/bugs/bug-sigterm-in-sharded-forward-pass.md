# SIGTERM inside a forward pass of FSDP2 publishes nothing

Status: fixed

**Found by** a model-run tester of the client.

**Symptom.** No step ended within 3 s of the signal. Both ranks raised a false `ModelMismatchError`, and the node had no update.

**Cause.** The training thread published after the exception. It checked the module first, which still held FSDP2's gathered parameters.

**Fix.** The snapshot is taken by [a thread of each rank](../client-termination-thread.md), from the shards that the `Lab` recorded. It neither reshards nor inspects the module.

**Test.** "sharded forward pass" in `test_preemption.py`.

**Cost.** That of the [design](../client-termination-thread.md#costs).
