# A trainer with a slow link to its node was late in every round

Status: fixed

**Found by** a model-run tester of the clients.

**Symptom.** With an upload of 45% of the period and a ten times faster download, 9 of 9 updates were `late`.

**Cause.** The first estimate of the upload was the time of the download. After `late` it doubled, but only up to an eighth of the period.

**Fix.** A late request counts with its duration, up to half a period, unless the previous upload was timely. Without that exception, a tester found that one stalled
upload left the next update one step. The first estimate is ten times the download, up to a quarter of the period. Cost: the first update of each trainer process is
earlier, by up to half a period. A link that becomes much slower during a run can cost two rounds.

**Test.** `test_late_upload_gives_its_duration` in `python/tests/test_connection_faults.py`, and `test_upload_estimate` in `python/tests/test_schedule.py`.
