# With a trained local parameter, one NaN batch costs every later round

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** A module had a local head with an optimizer that `Lab` did not get. After one NaN batch, all 5 remaining updates were refused as `invalid_update`, and no message named the head.

**Cause.** `BufferBackup` restores only local buffers, and the client resets only the state of its own optimizers.

**What was tried.** `BufferBackup` also restored trainable local parameters. With SGD the lab then lost 1 of 6 updates, but with Adam still 5, because the local optimizer's moments stay NaN
(one run each).

**Fix.** A global step hook finds the optimizers of local parameters. Each load backs the parameters up, or restores all of them if one is not finite on any rank.
It also resets their optimizer's state and their gradients if those are not finite, because the local step may follow the load.
Cost: two host copies of the trainable local parameters on each rank. [Huge but finite values](bug-huge-local-parameter-not-restored.md) were a separate bug.

**Test.** `test_nonfinite_local_parameter_is_restored` and `test_nan_batch_with_local_parameter_costs_one_round` in `python/tests/test_divergence.py`.
