# The documented way to keep a parameter local raises `ModelMismatchError`

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** A module had a head that the genesis file omits, and `Lab` got an optimizer of the body only. `Lab()` raised. It succeeds if the head is frozen during that call.

**Cause.** `_list_mismatches` in `names.py` refused every omitted tensor with `requires_grad`, whichever optimizer had it.
`load_model` used the same check. `_list_roots` descends only into a child with all trainable parameters, so a local head in a module around the model also changed the names.

**What was tried.** `Lab` turned the check off and relied on `check_module`. Then [one NaN batch cost every later round](bug-local-parameter-stays-nan.md),
and `load_model` and the wrapper were still refused. A refusal at the start was the smaller harm, so that change was reverted.

**Fix**, for `Lab` only. The network must have only the parameters that `Lab`'s optimizers train. Any other stays local, with a warning. If the names do not match otherwise,
the model is the only trainable descendant that matches. A local parameter now [recovers from NaN](bug-local-parameter-stays-nan.md).
The same change to `load_model` was reverted. It cannot tell extra layers from a local head, so an export of 2 layers left a module of 4 with random weights.

**Fix.** `load_model` takes `local`. See [declared tensors](../declared-tensors.md).

**Test.** `test_every_tensor_is_declared` in `python/tests/test_weights.py`.
