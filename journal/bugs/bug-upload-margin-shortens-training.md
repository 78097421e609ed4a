# The upload margin leaves an update an eighth of a period of training

Status: fixed

- **Found by:** a model-run reviewer of the changed tests.
- **How it showed:** After an upload of 60 s at a period of 120 s, the next snapshot is due after 15 s, although over 30 s of training would fit. A first update that starts in the margin also ends after an eighth of a period.
- **Cause:** The margin is twice the last upload's duration, and an update [trains into it](bug-slow-link-publishes-single-steps.md) only until its minimum training time.
- **Tried:** A bounded margin, and a minimum of a third of a period. Both were reverted, because they [lost updates on a slow link](bug-slow-link-loses-update.md).
  A third attempt trained for up to a third of a period if that left 1.25 times the last upload's duration. When uploads went from 9 s to 14 s at a period of 20 s, it lost an update that the present client delivers (one run each, on real nodes).
- **Fix:** Every update [needs a third of a period](../client-schedule.md). One that trains into the margin keeps its steps if its upload is late, which the earlier attempts lacked. That round still earns no credit.
- **Tests:** `test_slow_link_leaves_time_for_training` and `test_publish_times_and_step_counts` in `python/tests/test_schedule.py`.
