# `jinhollow train` on a slow link is late in every round

Status: open

- **Found by:** a model-run tester of the trainers' fixes.
- **How it showed:** With more steps than fit into a round and uploads of 5 s, all four observed rounds got 409 `late`.
- **Cause:** Only a successful upload sets the estimate of its duration.
- **Fix:** None was tried. The Python client also measures late uploads.
- **Test:** `TestLateUploadRaisesTheUploadDuration`, expected to fail.
