# The documented way to keep a parameter local raises `ModelMismatchError`

Status: open

**Found by** a model-run tester of the clients.

**How it showed.** A module had a head that the genesis file omits, and `Lab` got an optimizer of the body only. `Lab()` raised. It succeeds if the head is frozen during that call.

**Cause.** `_list_mismatches` in `names.py` refuses every omitted tensor with `requires_grad`, whichever optimizer has it.

**What was tried.** The check cannot be deleted, because `load_model` and `test_mismatch_names_tensor_and_shapes` need it. `Leader` must turn it off with an argument of
`ModelBinding`, and rely on `check_module`. That change has not landed.

**Test.** `test_omitted_parameter_with_own_optimizer_stays_local` in `python/tests/test_invariant.py`, an expected failure.
