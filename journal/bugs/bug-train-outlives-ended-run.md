# `jinhollow train` went on after the end of the run

Status: fixed

**Found by** the clients.

**Symptom.** It trained and published the same round twice a second, without end.

**Cause.** Neither of its loops looked at the terminal phases, and `round_not_open` counted as retryable.

**Fix.** Both loops call `checkRunning`. The command exits 0 at the end of the run and 1 after a removal, and trains neither in a pause nor on a node
that is not current.

**Test.** `TestTrainerStopsInEveryEndState`.
