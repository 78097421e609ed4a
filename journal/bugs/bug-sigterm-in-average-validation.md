# SIGTERM during the validation of a weight average publishes nothing

Status: fixed

**Found by** a model-run tester.

**Symptom.** A program without a handler exited with 143, and lost the 20 steps of its round.

**Cause.** The publisher waited 5 s for the loop to restore its weights, and the interruption that would have restored them waited for the publisher.

**Fix.** A publisher that waits for the weights does not delay the interruption. That comes 5 s after the signal, and the program's `finally` restores them.

**Test.** `test_validation_of_average_is_interrupted_before_publication` in `test_termination_snapshots.py`.

**Cost.** The first form of this fix [cut short a swap without `finally`](bug-sigterm-in-long-swap-without-finally.md).
