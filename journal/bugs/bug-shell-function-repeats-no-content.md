# The documented shell function repeated a successful loss report forever

Status: fixed

- **Found by:** a model-run tester of the client fixes.
- **How it showed:** `call` repeated `PUT /v1/rounds/{r}/loss` once a second. This was a regression of [an earlier fix](bug-shell-loop-ends-on-truncated-header.md).
- **Cause:** It took the empty body of the 204 for a truncated header.
- **Fix:** A 204 ends the repetition.
- **Test:** `test_documented_shell_function_accepts_no_content` in `python/tests/test_connection_faults.py`.
