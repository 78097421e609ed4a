# One stalled but timely upload left the next update one step

Status: open

- **Found by:** a model-run tester of the clients.
- **How it showed:** With `steps_per_round=50` and a period of 30 s, one upload stalled for 15 s and was accepted. The next update had 1 step.
- **Cause:** A timely upload's duration became the estimate without a bound, and the snapshot was due twice that early. [Only a late upload](bug-stalled-first-upload-empties-next-round.md) counted as a stall.
- **Tried:** Bounding the estimate after one long upload gave the next update its 50 steps. It was reverted, because it [lost updates on a slow link](bug-slow-link-loses-update.md), which is worse than a short update.
- **Test:** `test_only_repeated_long_upload_sets_estimate` in `python/tests/test_short_updates.py`, an expected failure.
