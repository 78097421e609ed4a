# The documented shell loop ended after a truncated response header

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A connection closed after the status line. The loop exited 0 without a message, and the lab missed every later round.
- **Cause:** curl 7.88 reports that as a 200 with an empty body, and `jq -e` 1.6 exits 0 on empty input. A model download or an upload could also succeed falsely.
- **Fix:** `call` repeats a request whose response has no body, and fails if curl does. No other documented example uses curl or jq.
- **Test:** `test_documented_shell_loop_repeats_request_after_truncated_header` in `python/tests/test_connection_faults.py`.
