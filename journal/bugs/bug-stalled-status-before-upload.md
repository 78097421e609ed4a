# An unanswered status request before the upload lost the round

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A proxy left the `GET /v1/status` that precedes an upload unanswered, 46 s before the deadline. The lab was `missing`.
- **Cause:** That request, and the polls for the next round, blocked the synchronizer for the socket timeout of 60 s.
- **Fix:** An unanswered status request is hedged after 1 s, and then at doubling intervals. The earlier requests stay open, so an overloaded node can still answer.
- **Cost:** A node that does not answer gets up to 6 status requests per minute from each polling thread, instead of one.
- **Limit:** A stall of another request, such as the upload or the download, can still cost a round.
- **Test:** `test_stalled_status_request_is_repeated` in `python/tests/test_connection_faults.py`.
