# Closing updates of a few steps get the other labs' complete updates rejected

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** Three of four jobs ended one step after a load, and `close()` published 3 to 5 steps. The fourth lab's update of over 190 steps was rejected as `norm_too_large`. One lab with 70% of the weight had the same effect on all others.
- **Cause:** `close()` publishes any number of steps with the lab's full weight, and the audit compares norms regardless of the reported steps.
- **Reverted fix:** In 3781de10, `close()` dropped an update with under 1/16 of the previous one's steps, with a warning, and the tester's script passed. But a lab cannot know in time whether its update does harm,
  so about one job in 16 would have lost its last steps and that round's credit, against the promise of `close()`. The bug needs two-thirds of the weight to end together. A job's only update was not covered either.
- **Why the audit cannot help:** Reported steps are not verified. At most a third of the weight with a far larger norm is what a scaling attack looks like.
- **Fix:** The audit no longer compares norms across labs. The aggregate still clips the complete update to the size of the short ones.
- **Test:** `test_complete_update_is_accepted_beside_jobs_of_one_step` in `python/tests/test_short_updates.py` failed before the fix.
