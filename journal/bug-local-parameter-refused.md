# The documented way to keep a parameter local raises `ModelMismatchError`

Status: open

**Found by** a model-run tester of the clients.

**How it showed.** A module had a head that the genesis file omits, and `Lab` got an optimizer of the body only. `Lab()` raised. It succeeds if the head is frozen during that call.

**Cause.** `_list_mismatches` in `names.py` refuses every omitted tensor with `requires_grad`, whichever optimizer has it.
`load_model` uses the same check. `_list_roots` descends only into a child with all trainable parameters, so a local head in a module around the model also changes the names.

**What was tried.** `Lab` turned the check off and relied on `check_module`. Then [one NaN batch cost every later round](bug-local-parameter-stays-nan.md),
and `load_model` and the wrapper were still refused. A refusal at the start is the smaller harm, so that change was reverted.

**Test.** `test_omitted_parameter_with_own_optimizer_stays_local` and `test_module_with_local_head_matches_names` in `python/tests/test_invariant.py`, expected failures.
