# Clearing the optimizer's state publishes the bf16 rounding error

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** All labs called `optimizer.state.clear()` in `on_recipe`. The certified progress of the norm weights went from 0.00067 to -0.00024, and an honest lab was rejected as a copy.

**Cause.** The optimizer created its master weights again from the rounded parameters. The client allowed for that only at a load and at its own reset, so the update had the difference between the float32 base and its rounding.

**Fix.** A step that finds fewer entries in the state than the last one left looks for lost master weights. A snapshot before that step looks too.

**Test.** `test_update_lacks_rounding_error_after_state_is_cleared`.

**Cost.** With an optimizer that may have master weights, each step counts the state's entries twice.
