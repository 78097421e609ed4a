# One stalled but timely upload left the next update one step

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With `steps_per_round=50` and a period of 30 s, one upload stalled for 15 s and was accepted. The next update had 1 step. It now has 50.
- **Cause:** A timely upload's duration became the estimate without a bound, and the snapshot was due twice that early. [Only a late upload](bug-stalled-first-upload-empties-next-round.md) counted as a stall.
- **Fix:** The estimate is at most the largest of the previous estimate, the previous measurement and an eighth of the period. With overlap the first measurement counts in full.
- **Cost:** A link that has really become slow is believed one upload later, and that upload can be late.
- **Test:** `test_only_repeated_long_upload_sets_estimate` in `python/tests/test_short_updates.py`.
