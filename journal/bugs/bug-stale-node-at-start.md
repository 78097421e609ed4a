# `Lab()` and `get_shard()` believed a node that was not current

Status: fixed

**Found by** the clients.

**Symptom.** A trainer that started with its node got an old model, another lab's shard, or a wrong `LabRemovedError`.

**Cause.** Neither read `current`.

**Fix.** Every status that selects a model or a shard passes `NodeWaiter.poll_status`, which requires `current` or a final state. Cost: both calls
block until the node has reached a quorum, also before round 1.

**Test.** `test_start_waits_until_node_is_current` in `python/tests/test_end_states.py`.
