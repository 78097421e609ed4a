# A long late upload costs the next round too

Status: open

- **Found by:** a model-run check of the fix for [a link that becomes slow](bug-trainer-slowdown-costs-two-rounds.md).
- **How it showed:** With a period of 10 s, uploads began to take 7 s. The round after the late update was lost too.
- **Cause:** The late upload continues into the next round, and the rest of that round is too short for another.
- **Tried:** That fix moves the publish time, which suffices only for shorter uploads. Cancelling an upload at the deadline was not tried.
- **Test:** `test_late_upload_costs_only_its_round` in `python/tests/test_upload_margin.py` is expected to fail.
