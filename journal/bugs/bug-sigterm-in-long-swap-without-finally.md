# SIGTERM during a weight swap without `finally` publishes nothing

Status: open

**Found by** a model-run tester. 0.5.0 has it too.

**Symptom.** A program without a handler validated an average of its weights, and would have restored them 4 s after the signal. It exited with 143, and 20 steps were not published.

**Cause.** The client [interrupts such a validation](bug-sigterm-in-average-validation.md) after 3 s, so that a `finally` block restores the weights. Without one, the exception skips the restoring code.

**Fix in part.** The validation has 5 s to end by itself, and a `finally` block 3 s more. The tester's job publishes.

**What remains.** A longer validation without `finally`. Only the program has the trained weights then: the client would need a copy after every step. Without the interruption, the programs that do have `finally` would lose their steps to SIGKILL.

**Cost.** A job with `finally` publishes after 5 s instead of 3 s.

**Test.** `test_validation_of_average_may_end_before_publication`, whose longer case is expected to fail.
