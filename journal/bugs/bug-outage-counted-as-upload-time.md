# An outage at the start made the first update early

Status: fixed

**Found by** a model-run review of the client.

**Symptom.** After an outage of 8 s during the first download, the client published 16 s early.

**Cause.** The first estimate of the upload included the failed attempts of the download.

**Fix.** It times only the last attempt.

**Test.** `test_outage_during_first_download_does_not_count_as_upload_time` in `python/tests/test_connection_faults.py`.
