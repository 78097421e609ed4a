# Steps on an undone model entered the next update

Status: fixed

**Found by** a model-run review of the client.

**Symptom.** With overlap, the steps that a lab took while the round of a rollback synchronized were added to the restored model.

**Cause.** The client treated the restored model as the result of the round.

**Fix.** It drops those steps if the status reports a rollback in or after their round.

**Test.** `test_overlapped_steps_on_undone_model_are_dropped` in `python/tests/test_end_states.py`.
