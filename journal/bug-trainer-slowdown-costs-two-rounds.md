# A trainer whose link becomes slow loses two rounds

Status: open

- **Found by:** a model-run tester of the fixes to the API and the client.
- **How it showed:** With a period of 12 s, uploads began to take 4 s, and two rounds were `missing` (2 of 2 runs).
- **Cause:** One late upload counts as a stall and at most doubles the estimate. Only the second gives its duration.
- **Failed attempt:** Using the first duration lost one round, but [left the update after a stall one step](bug-slow-trainer-uplink.md). The duration alone does not distinguish the two cases.
- **Test:** `test_late_upload_after_timely_one_prepares_for_slow_link` in `python/tests/test_connection_faults.py`, an expected failure.
