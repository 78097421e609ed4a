# On Python 3.12.2, `close()` from `atexit` loses the last update

Status: fixed

**Found by** a model-run tester of the client fixes, on real processes.

**How it showed.** With `atexit.register(lab.close)`, the call raised "can't create new thread at interpreter shutdown", and the update was `missing`. Python 3.12.15 passes; 3.12.0 and 3.12.1 were not run.

**Cause.** A regression: the fixes for a [stalled poll](bug-stalled-poll-loses-round.md) and a [stalled status request](bug-stalled-status-before-upload.md) start threads. They stay, because those bugs affected every version.

The search for similar cases found another: each `Lab` registered its own exit handler, which stopped its thread before a handler that the program had registered earlier.

**Fix.** A request runs in the calling thread if no thread can start. The package registers one exit handler, at its import.
Cost: without a new thread, a stalled request blocks until its socket timeout, as in dfec6be.

**Tests.** `test_status_request_needs_no_new_thread` and `test_atexit_handler_registered_before_lab_publishes_last_update` in `python/tests/test_connection_faults.py`.
