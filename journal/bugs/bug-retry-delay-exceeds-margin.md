# The delay of a retry could exceed the margin of a publish

Status: fixed

**Found by** a model-run review of the client.

**Symptom.** The client waited 0.5 s after one cut connection. Below a period of 4 s that is more than the margin which `seconds_to_publish` leaves for storing the
update. No lost update was observed.

**Cause.** Every retry had the same delay.

**Fix.** The first retry of a request has none.

**Test.** `test_only_repeated_failure_delays_retry` in `python/tests/test_connection_faults.py`.
