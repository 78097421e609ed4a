# A trainer whose link becomes slow loses two rounds

Status: fixed

- **Found by:** a model-run tester of the fixes to the API and the client.
- **How it showed:** With a period of 12 s, uploads began to take 4 s, and two rounds were `missing` (2 of 2 runs).
- **Cause:** One late upload counts as a stall and at most doubles the estimate. Only the second gives its duration.
- **Failed attempt:** Using the first duration lost one round, but [left the update after a stall one step](bug-slow-trainer-uplink.md). The duration alone does not distinguish the two cases.
- **Fix:** The first late upload moves the publish time, and a short update [trains into the margin](bug-stalled-timely-upload-empties-next-round.md). The original case loses one round, with and without overlap.
- **Cost:** After one late stall, the next update can have as little as an eighth of a period of training.
- **Related:** A late upload that [takes much of the next round](bug-late-upload-delays-next-upload.md) was a separate bug.
- **Test:** `test_upload_estimate` and `test_publish_times_and_step_counts` in `python/tests/test_schedule.py`.
