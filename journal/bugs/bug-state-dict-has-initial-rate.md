# With a `RoundScheduler`, `optimizer.state_dict()` has the initial learning rate

Status: open

**Found by** a model-run tester, on real processes. 0.5.0 did not have it.

**Symptom.** A loop that logs `optimizer.state_dict()["param_groups"][0]["lr"]` printed 0.1 while the step used 0.01. Training is unaffected.

**Cause.** It is the [fix of resuming](bug-scheduler-breaks-distributed-checkpoint.md) from `torch.distributed.checkpoint`. That loads only the keys that the new optimizer has, so a scheduler that is created after the load finds `lr`, but no `initial_lr`.

**Options.** None was built, because each is worse:

- Saving the present rate makes such a job train at a wrong rate, silently.
- `optimizer.defaults` has no rate per parameter group.
- Refusing an optimizer that has state but no `initial_lr` also refuses the checkpoints of jobs without a scheduler.
- Looking for the checkpoint library among the callers misses a `state_dict` that the program passes to it.

**Test.** `test_state_dict_has_present_rate`, which is expected to fail.
