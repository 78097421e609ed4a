# `close()` left after 15 s although the deadline was near

Status: fixed

**Found by** the clients.

**Symptom.** After a long wait for the previous round, it published and left without that round's model.

**Cause.** The distance to the deadline was measured from the call of `close()`.

**Fix.** Every limit counts from the later of that call and the last snapshot.

**Test.** `test_close` in `python/tests/test_schedule.py`.
