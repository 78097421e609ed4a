# `close()` blocked for a period beyond its timeout

Status: fixed

**Found by** the clients.

**Symptom.** With a dead node and `close_timeout=2`, it took 102 s at a period of 100 s.

**Cause.** The timeout started after the upload, for which a whole period was allowed.

**Fix.** Beyond the timeout, an upload is awaited only until it has made no progress for 10 s, plus 1 s per 50 MB. By default, an update that the node
has not taken gets 300 s.

**Test.** `test_close_without_node_keeps_its_timeout_and_warns` in `python/tests/test_end_states.py`.
