# The documented shell loop ended when its node restarted

Status: fixed

**Found by** the clients.

**Symptom.** It exited 0, and every later round was `missing`.

**Cause.** The status request was the loop's condition, and no request was repeated.

**Fix.** curl repeats each request after a connection error or a 503. The loop ends with the run or a removal, and skips a pause.

**Test.** `test_documented_shell_loop_outlasts_restart_and_ends_with_run` in `python/tests/test_connection_faults.py`. It runs the text of
`docs/api.md`.
