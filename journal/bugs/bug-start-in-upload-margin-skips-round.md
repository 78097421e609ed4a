# A trainer that starts in the upload margin skips the round even on a fast link

Status: fixed

- **Found by:** a model-run check of the fix for [late updates on a slow link](bug-slow-link-loses-update.md).
- **How it showed:** A lab whose first step follows its publish time defers its update, although the upload could have been timely. It keeps its steps.
- **Cause:** The link's rate is unknown before the first upload.
- **Tried:** Training into the margin. It was reverted, because it lost the first update on a slow link.
- **Fix:** An update that would be deferred trains into the margin, and is published once it has its minimum training time. If the certified decision is `missing`, its steps go into the next update. A trainer that started 22 s into a round of 40 s was `missing`, and is now accepted.
- **Cost:** On a slow link, the late upload takes a part of the next round.
- **Tests:** `test_publish_times_and_step_counts` in `python/tests/test_schedule.py`.
