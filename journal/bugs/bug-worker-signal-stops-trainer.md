# A trainer that uses a process pool exits with 143 without SIGTERM

Status: fixed

**Found by** a model-run tester of the client.

**Symptom.** A loop with `with multiprocessing.Pool()` stopped in 5 of 7 runs, after 31 to 331 steps.

**Cause.** The pool terminates its workers. One that had not yet run its fork hooks still had the client's handler, and wrote the signal to the socket that it shared with the parent.

**Fix.** SIGTERM is blocked from before the fork until the child has removed the hooks.

**Test.** `test_signal_to_starting_worker_does_not_reach_parent`, which raises the signal in an earlier fork hook.

**Cost.** Two system calls per fork.
