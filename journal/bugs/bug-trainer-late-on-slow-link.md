# `jinhollow train` on a slow link is late in every round

Status: fixed

- **Found by:** a model-run tester of the trainers' fixes.
- **How it showed:** With more steps than fit into a round and uploads of 5 s, all four observed rounds got 409 `late`.
- **Cause:** Only a successful upload sets the estimate of its duration.
- **Fix:** A late upload raises the estimate too. The steps get at least an eighth of the time until `seconds_to_publish`, so that a stall does not leave the next update one step. In the original case only the first round is late.
- **Tests:** `TestLateUploadRaisesTheUploadDuration` and `TestLongUploadLeavesTimeForSteps`.
