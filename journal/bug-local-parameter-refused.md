# The documented way to keep a parameter local raises `ModelMismatchError`

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** A module had a head that the genesis file omits, and `Lab` got an optimizer of the body only. `Lab()` raised. It succeeds if the head is frozen during that call.

**Cause.** `_list_mismatches` in `names.py` refuses every omitted tensor with `requires_grad`, whichever optimizer has it.

**Fix.** Only `load_model` keeps that check. `Lab` relies on `check_module`, which refuses the omitted tensors of its optimizers.

**Test.** `test_omitted_parameter_with_own_optimizer_stays_local` in `python/tests/test_invariant.py`.
