# A job with a `RoundScheduler` cannot resume from `torch.distributed.checkpoint`

Status: fixed

**Found by** a model-run tester.

**Symptom.** The load raised. With the scheduler created after it, the lab trained at 0.3 of the others' rate.

**Cause.** PyTorch creates the state with a step at a rate of 0, which the scheduler refused. It then loads the scaled `lr`, but no `initial_lr`.

**Fix.** The scheduler permits that step, and the optimizer's `state_dict` has the initial rate.

**Test.** `test_distributed_checkpoint_keeps_initial_rate`.
