# `close()` returns `True` after dropping steps

Status: fixed

**Found by** a model-run tester.

**Symptom.** One lab trained five rounds longer than the others, and `close()` discarded 186 of its 244 steps with a warning of 9. After the deadline it discarded the last round.

**Cause.** The result was only `has_certified_weights`, and the count covered only the steps since the last snapshot.

**Fix.** Now [each step is accounted for](../client-step-accounting.md). `close()` publishes a lost update's steps in the next round, and returns `False` if it drops any.

**Test.** `test_close_reports_work_of_rounds_that_did_not_move_model`, `test_close` and `test_steps_are_published_once_or_reported`.

**Cost.** `close()` can take one more round. With overlap, it returns `False` after `while lab.round <= N`.
