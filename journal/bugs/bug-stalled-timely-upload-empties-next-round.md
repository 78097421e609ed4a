# One stalled but timely upload left the next update one step

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With `steps_per_round=50` and a period of 30 s, one upload stalled for 15 s and was accepted. The next update had 1 step.
- **Cause:** A timely upload's duration became the estimate without a bound, and the snapshot was due twice that early. [Only a late upload](bug-stalled-first-upload-empties-next-round.md) counted as a stall.
- **Tried:** Bounding the estimate after one long upload gave the next update its 50 steps. It was reverted, because it [lost updates on a slow link](bug-slow-link-loses-update.md), which is worse than a short update.
- **Fix:** One time served both as the safe and as the last time to publish, so every estimate risked either a late or an empty update. Now the snapshot is due by the larger of the link's estimate and the last upload's duration. An update with less than an eighth of a period of training continues for as long as the smaller one allows. In the original case every update has 50 steps.
- **Limit:** The update after the stall has only the steps that fit into an eighth of a period: 27 on overloaded cores.
- **Tests:** `test_upload_estimate` and `test_publish_times_and_step_counts` in `python/tests/test_schedule.py`.
