# On Python 3.12.2, `close()` from `atexit` loses the last update

Status: open

**Found by** a model-run tester of the client fixes, on real processes.

**How it showed.** With `atexit.register(lab.close)`, the call raised "can't create new thread at interpreter shutdown", and the update was `missing`. Python 3.12.15 passes; 3.12.0 and 3.12.1 were not run.

**Cause.** A regression: the fixes for a [stalled poll](bug-stalled-poll-loses-round.md) and a [stalled status request](bug-stalled-status-before-upload.md) start threads. They stay, because those bugs affected every version.

**No fix was tried.** Threads that start with the `Lab` would avoid it.

**Test.** `test_status_request_needs_no_new_thread` is expected to fail.
