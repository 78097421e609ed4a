# A trainer on a constant slow link was late

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With uploads of 31 s at a period of 40 s, all 6 updates were late. At a period of 60 s, the second and third were late with 28 s and no overlap, and the first was late with 25 s after a start 18 s into the round.
- **Cause:** Three rules against short updates shortened the time left for the upload: a bound on the margin, a bound on the estimate, and a minimum training time that could use the margin.
- **Fix:** Both bounds are reverted, and a first update is published or deferred by the publish time. Its minimum training time is an eighth of the period instead of a third, so that fewer are deferred.
- **Cost:** [A slow link](bug-slow-link-publishes-single-steps.md) and [a stalled upload](bug-stalled-timely-upload-empties-next-round.md) again caused updates of one step, and [a start in the margin](bug-start-in-upload-margin-skips-round.md) skipped the round, until their own fixes. Other labs can be clipped to a shorter first update.
- **Tests:** `test_upload_estimate` and `test_publish_times_and_step_counts` in `python/tests/test_schedule.py`.
