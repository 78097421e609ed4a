# After weight 0 or a removal, `close()` left the model before the lab's last round

Status: fixed

**Found by** the clients.

**Symptom.** The weights lacked the last accepted update, `results` lacked its round, and nothing was logged.

**Cause.** The synchronizer raised before it had recorded the result and announced the model.

**Fix.** It announces the results, the model and the error together. A removed lab waits up to 60 s for the model of its last round, and warns if it
does not arrive.

**Test.** `test_last_round_is_loaded_and_recorded` in `python/tests/test_end_states.py`.
