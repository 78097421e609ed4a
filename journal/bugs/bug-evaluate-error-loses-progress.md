# An exception in `evaluate` dropped the local progress

Status: fixed

**Found by** the clients.

**Symptom.** The next update lacked the steps before it. On a rank above 0, the exception did not reach the other ranks.

**Cause.** The stored exception turned the rest of the load into no-ops on rank 0.

**Fix.** The load completes, and then the ranks agree on whether any has failed, and all raise.

**Test.** `test_error_in_evaluate_keeps_local_progress` in `python/tests/test_lifecycle.py`, and `test_every_rank_gets_each_failure_and_the_shard`.
