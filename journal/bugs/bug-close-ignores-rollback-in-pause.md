# `close()` left the weights that a rollback had discarded

Status: fixed

**Found by** the clients.

**Symptom.** After a rollback during a pause, the module held the earlier model as the certified one.

**Cause.** The synchronizer skipped every further round of a pause. `close()` also took the last model that had arrived, without asking for a newer
one.

**Fix.** A paused round is skipped only if its model hash is unchanged. `close()` waits for a status that was requested after its call, and warns if
it gets none. Cost: up to 1 s, or 15 s if the node is down.

**Test.** `test_close_in_pause_leaves_newest_model` in `python/tests/test_end_states.py`.
