# `close()` after a deferred round published none of the job's steps

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A job started 7 s before `seconds_to_publish` of a 30 s round. With `close_timeout=0`, or a loop that ended at the next round's load, it closed with 143 to 365 unpublished steps.
- **Cause:** A deferred round counted as having its update, also during `close()`.
- **Fix:** Deferred steps count as steps of the next round. If the timeout expires before that round, `close()` publishes them in the present one.
- **Limit:** If the timeout expires between the deadline and the next model's arrival, [the update is late](bug-close-drops-late-deferred-steps.md).
- **Tests:** `test_close` in `python/tests/test_schedule.py`.
