# A loss on a random pooler is not detected on ranks above 0

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it shows:** Under DDP or FSDP2, the loss of rank 1 uses `pooler_output`, and that of rank 0 does not. No step raises, and the updates are accepted, although the reduced gradient depends on the random pooler. Only the initial warning appears. It is not a regression.
- **Cause:** `Lab` creates the `PoolerGuard` in `create_leader`, so the other ranks have an empty guard, without hooks.
- **Attempt:** `create_leader` also returns the pooler's keys in `Replicas.references`, and every rank builds its guard from them. If there are such keys, `_end_step` reduces the flag with `find_maximum` before `_check_pooler`, and clears it on every rank. With two ranks on real nodes, both then raised under DDP and under FSDP2. The test below, the other pooler tests (except the expected failure for `detach()`) and `test_rank_failures.py` passed.
- **Open:** The attempt is not merged, because no independent test of it was possible. It adds a collective to each step of a model with a random pooler, and a probe and `torch.compiler.reset()` to every rank. A fix needs tests of compiled distributed models, of steps that `GradScaler` skips and of several optimizers, and a measurement of the cost per step. Found the run with the pooler in `modules_to_save`.
- **Fix.** Every rank checks the declarations of its own module, and all raise the mismatches of any. See [declared tensors](../declared-tensors.md).

**Test.** `test_random_pooler_must_be_declared_on_every_rank` in `python/tests/test_directories.py`.
