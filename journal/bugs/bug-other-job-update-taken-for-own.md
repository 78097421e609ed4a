# The steps of an update that got `already_published` count as published

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A pre-empted job published after its successor had run `Lab()`. The successor's 20 steps were in no model, yet `close()` returned `True` and `dropped_step_count` was 0.

**Cause.** The client looked for another process's update only when a round opened. It took the 409 for a late upload, and the accepted entry for its own. The same happened without a 409, if the round had ended before the first attempt.

**Fix.** The schedule withdraws its snapshot after `already_published`, or if the entry is accepted although no attempt can have stored the update. The steps then go into the next round.

**Test.** `test_update_of_overlapping_job_is_not_taken_for_own`, and `test_steps_are_published_once_or_reported` with two trainers.

**Limit.** If an attempt has no response and the round ends before a retry has one, an accepted entry still counts as this process's. Only the payload's hash could decide that, and the client learns it from the response.
