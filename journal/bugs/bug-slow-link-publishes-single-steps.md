# A trainer with a slow link published one step in every round

Status: fixed

- **Found by:** a model-run check of the fix for [a stalled upload](bug-stalled-timely-upload-empties-next-round.md).
- **How it showed:** Without overlap, with a period of 20 s and uploads of 9 s, every update from the third on had 1 step.
- **Cause:** The snapshot was due twice the upload's duration early, which was the whole round.
- **Tried:** A margin of at most an eighth of the period gave 26 or 27 steps from the fourth update on. It was reverted, because it [lost updates on a slow link](bug-slow-link-loses-update.md), which is worse than a short update.
- **Fix:** A short update [trains into the margin](bug-stalled-timely-upload-empties-next-round.md). In the original case 5 of 5 updates were accepted, with at least 46 steps.
- **Test:** `test_publish_times_and_step_counts` in `python/tests/test_schedule.py`.
