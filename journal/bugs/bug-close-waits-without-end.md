# `close()` waited without end for a dead node

Status: fixed

**Found by** a model-run review of the client.

**Symptom.** If a step had published the update and the node then died, `close()` never returned.

**Cause.** That case had no default timeout.

**Fix.** It waits for two periods plus 300 s, and then leaves with a warning. Cost: in a longer stall the module gets the previous certified model.
`close_timeout=math.inf` still waits.

**Test.** `test_close` in `python/tests/test_schedule.py`.
