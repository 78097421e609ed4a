# A child that exits as the trainer starts stays a zombie

Status: fixed

**Found by** one failure of `test_failed_trainer_leaves_inherited_processes` on busy cores.

**Symptom.** The trainer killed a helper as its first action, and then waited without end for that process to disappear.

**Cause.** The node subscribed to SIGCHLD only after it had started the trainer, and collected its children only at that signal.

**Fix.** It also collects them once after the subscription.

**Test.** `test_child_that_exits_before_trainer_starts_is_reaped`.

**Cost.** One more pass over `/proc`.
