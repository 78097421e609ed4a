# A trainer with a slow link published one step in every round

Status: open

- **Found by:** a model-run check of the fix for [a stalled upload](bug-stalled-timely-upload-empties-next-round.md).
- **How it showed:** Without overlap, with a period of 20 s and uploads of 9 s, every update from the third on had 1 step.
- **Cause:** The snapshot was due twice the upload's duration early, which was the whole round.
- **Tried:** A margin of at most an eighth of the period gave 26 or 27 steps from the fourth update on. It was reverted, because it [lost updates on a slow link](bug-slow-link-loses-update.md), which is worse than a short update.
- **Test:** `test_slow_link_leaves_time_for_training` in `python/tests/test_short_updates.py`, an expected failure.
