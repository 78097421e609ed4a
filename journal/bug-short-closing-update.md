# Closing updates of a few steps got the other labs' complete updates rejected

Status: open

- **Found by:** a model-run tester of the clients.
- **How it showed:** Three of four jobs ended one step after a load, and `close()` published 3 to 5 steps. The fourth lab's update of over 190 steps was rejected as `norm_too_large`. One lab with 70% of the weight had the same effect on all others.
- **Cause:** `close()` published any number of steps with the lab's full weight, and the audit compares norms regardless of the reported steps.
- **Fix:** Partial. `close()` drops an update with under 1/16 of the previous one's steps, with a warning. The norm grew about linearly with the steps, and the audit's limit is 32 times. It still publishes a first update, one with carried work, and any if the model has not moved.
- **Cost and limits:** Those steps and that round's credit are lost, also if the update would have done no harm, which a lab cannot know in time. A slightly longer update can still set the others' clip norm.
- **Open:** A job's only update has no earlier one for comparison, and dropping it would discard all of the job's work.
- **Test:** `test_close_omits_only_update_with_almost_no_training` in `python/tests/test_short_updates.py`. `test_complete_update_is_accepted_beside_jobs_of_one_step` is expected to fail.
