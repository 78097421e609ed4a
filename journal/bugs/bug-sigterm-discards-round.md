# SIGTERM discarded a trainer's round

Status: fixed

- **Found by:** a model-run trial of 0.4.0.
- **How it showed:** With the default action or `sys.exit` in a handler, the steps were lost without a log line. A handler that set a flag had no effect until the round ended.
- **Cause:** The client did not observe the signal.
- **Fix:** It [publishes and stops](../client-termination.md).
- **Test:** `python/tests/test_termination.py`.
