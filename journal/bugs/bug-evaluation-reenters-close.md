# `Trainer.evaluate()` inside `evaluate` dropped the last steps

Status: fixed

**Found by** a model-run tester of the clients.

**Symptom.** A job that ended while a round synchronized published 20 of 23 steps, and warned of overwritten weights.

**Cause.** `close()` loaded a model and called `evaluate`, whose `on_evaluate` called `close()` again in the middle of that load.

**Fix.** `close()` does nothing during an evaluation.

**Test.** `test_close_inside_evaluation_does_not_drop_last_steps` in `python/tests/test_evaluation.py`.
