# After a partition, both trainers gave up most of the next round

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A lab's node was cut off across one deadline, held the publish request, and answered `late`. In the next round, `jinhollow train` trained for 2.5 of 19 s, and `Lab` for 0.1 s.
- **Cause:** A regression from the fix of [late uploads on a slow link](bug-trainer-late-on-slow-link.md). The whole duration of a late request counted as upload time, and only a 202 had `held_seconds`.
- **Fix:** An error that the node has held has `held_seconds` too, and both trainers subtract it.
- **Cost:** The error body has a new optional field. A node of an earlier release does not send it, so upgrade the node before the trainer.
- **Test:** `TestLateResponseHasHeldSeconds` in `internal/api`, `TestHeldLateResponseDoesNotRaiseTheUploadDuration` in `internal/trainer`, and `test_held_late_response_does_not_count_as_upload_time` in `python/tests/test_upload_margin.py`.
