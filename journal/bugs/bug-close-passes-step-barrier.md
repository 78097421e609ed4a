# After SIGTERM, one rank's close() passes the barrier of another rank's step

Status: fixed

**Found by** a model-run tester.

**Symptom.** With FSDP2, a handler that exits and `finally: lab.close()`, an update declared 5 steps and had 6 in one shard. Both ranks then hung until SIGKILL, also with DDP, and after Ctrl-C.

**Cause.** The barrier of the weight lock did not say why a rank had come.

**Fix.** It carries whether the rank is closing. If only some ranks close, none gets the lock. Those abort, which publishes after SIGTERM, and the others wait as after any `abort()`.

**Test.** `test_close_does_not_admit_step_of_other_rank` and `test_close_without_sigterm_admits_no_step` in `test_termination_snapshots.py`.

**Cost.** The message has two integers instead of one. Such a `close()` makes no last load.

After Ctrl-C such a job exits, but publishes nothing, and warns of its steps.
