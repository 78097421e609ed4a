# `close()` dropped deferred steps if its timeout expired after the deadline

Status: fixed

- **Found by:** a model-run review of the trainers' fixes.
- **How it showed:** A job with a deferred update closed after the deadline, while two of four nodes were paused. With `close_timeout=4` the upload was late, and the steps were dropped although the next model arrived in time. With 0, the warning said that `model export` writes the update's model later.
- **Cause:** A snapshot counted as published, also if the node refused it.
- **Fix:** Deferred steps stay deferred if the certified decision is `missing`, and `close()` publishes them if the next model arrives within the timeout that follows the upload. Otherwise it warns, with the number of unpublished steps. With `close_timeout=4` the next round now accepts them.
- **Cost:** `close()` can wait for its timeout once more.
- **Tests:** `test_close` in `python/tests/test_schedule.py`.
