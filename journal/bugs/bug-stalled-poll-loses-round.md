# One unanswered status request lost the round

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A proxy left one `GET /v1/status` unanswered, 50 s before the deadline. The lab was `missing`.
- **Cause:** The thread that uploads also polled, with a socket timeout of 60.5 s.
- **Fix:** The polls of an open round have their own thread. A short timeout was rejected, because an overloaded node could then never answer.
- **Limit:** A stall of the upload itself can still make the update late.
- **Test:** `test_stalled_status_request_does_not_delay_upload` in `python/tests/test_connection_faults.py`.
