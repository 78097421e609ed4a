# With a trained local parameter, one NaN batch costs every later round

Status: open

**Found by** a model-run tester of the clients.

**How it showed.** A module had a local head with an optimizer that `Lab` did not get. After one NaN batch, all 5 remaining updates were refused as `invalid_update`, and no message named the head.

**Cause.** `BufferBackup` restores only local buffers, and the client resets only the state of its own optimizers.

**What was tried.** `BufferBackup` also restored trainable local parameters. With SGD the lab then lost 1 of 6 updates, but with Adam still 5, because the local optimizer's moments stay NaN
(one run each). That change was dropped, and `Lab()` [refuses such a module again](bug-local-parameter-refused.md). The bug remains for a local parameter that is unfrozen after `Lab()`.

**Test.** `test_nonfinite_local_parameter_is_restored` in `python/tests/test_divergence.py`, an expected failure.
