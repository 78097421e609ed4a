# A trainer with a slow link published one step in every round

Status: fixed

- **Found by:** a model-run check of the fix for [a stalled upload](bug-stalled-timely-upload-empties-next-round.md).
- **How it showed:** Without overlap, with a period of 20 s and uploads of 9 s, every update from the third on had 1 step. From the fourth on they now have 26 or 27.
- **Cause:** The snapshot was due twice the upload's duration early, which was the whole round.
- **Fix:** The margin beyond a measured duration is at most an eighth of the period.
- **Cost:** An upload that takes over an eighth of the period longer than the previous one can be late.
- **Limit:** The third update, which follows two late uploads, still had 1 step.
- **Test:** `test_slow_link_leaves_time_for_training` in `python/tests/test_short_updates.py`.
