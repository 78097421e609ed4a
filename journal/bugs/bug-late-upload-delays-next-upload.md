# A long late upload costs the next round too

Status: fixed

- **Found by:** a model-run check of the fix for [a link that becomes slow](bug-trainer-slowdown-costs-two-rounds.md).
- **How it showed:** With a period of 10 s, uploads began to take 7 s. The round after the late update was lost too.
- **Cause:** The late upload continues into the next round, and the rest of that round is too short for another.
- **Fix:** The client and `jinhollow train` cancel an upload whose round is finalized, once it has taken a quarter of a period. With a period of 20 s and uploads that begin to take 14 s, one of the next three updates is `missing`. Before, two were with overlap, and three without it or with `jinhollow train`.
- **Cost:** The duration of a cancelled upload is unknown, so the next update can have only an eighth of a period of training.
- **Tests:** `test_late_upload_costs_only_its_round` and `test_upload_that_outlasts_its_round_is_cancelled` in `python/tests/test_short_updates.py`, and `TestUploadThatOutlastsItsRoundIsCancelled` in `internal/trainer`.
