# After its trainer fails, the node stops processes that the trainer never started

Status: fixed

**Found by** a model-run tester, on real processes. The fix of [the trainer's process handling](bug-trainer-process-handling.md) had caused it.

**Symptom.** A start script ran `exec > >(tee node.log); helper & exec jinhollow node -- TRAINER`. When the trainer failed, `tee` and the helper got SIGTERM, and the log lost the drain and the trainer's exit status.

**Cause.** The node took each of its children for an orphan of the trainer, also those that it had inherited across `exec`.

**Fix.** The node lists all processes, by id and start time, before it starts the trainer, and signals none of them. A list of its children alone would miss a helper's child that it adopts later.
It costs one pass over `/proc`. A process that a helper starts after the trainer, and then orphans, still counts as the trainer's: the kernel does not record an earlier parent.

**Test.** `test_failed_trainer_leaves_inherited_processes`.
