# An FSDP2 lab could not join a run with a frozen integer parameter

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** After `fully_shard`, `Lab` raised `ModelMismatchError` for an int8 parameter that `include_frozen` had written.
- **Cause:** The client did not take a sharded tensor for an integer one, and loaded constants on rank 0 only.
- **Fix:** It loads a sharded constant like any other sharded tensor.
- **Cost and limits:** The warning of a changed constant covers only the shard of rank 0.
- **Test:** `test_every_rank_loads_frozen_integer_parameter` in `python/tests/test_ranks.py`.
