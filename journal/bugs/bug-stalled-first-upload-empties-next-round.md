# Without overlap, a stalled first upload left the next update one step

Status: fixed

- **Found by:** a model-run tester of the fixes to the API and the client.
- **How it showed:** With a period of 12 s and a first upload that stalled for 7 s, the next update had 1 step instead of 175.
- **Cause:** Only a late upload after a timely one counted as a stall. So the estimate became half a period, and the snapshot was due at once.
- **Fix:** Without overlap, a late first upload also counts as a stall. With overlap the next update has the steps that ran during the upload.
- **Failed attempt:** A limit of a quarter of the period on that estimate still gave 1 step, because the stall takes a part of the next round.
- **Cost:** Without overlap, a link whose upload is much slower than the [first estimate](bug-slow-trainer-uplink.md) can lose two rounds instead of one.
- **Test:** `test_upload_estimate` and `test_publish_times_and_step_counts` in `python/tests/test_schedule.py`.
