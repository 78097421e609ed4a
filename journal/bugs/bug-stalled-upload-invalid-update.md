# A stalled upload was answered as an invalid update

Status: fixed

**Found by** the API, and one of the clients.

**Symptom.** An upload that paused for 30 s after its first 128 KiB got 400 `invalid_update`. `Lab` dropped the round, and `jinhollow train` exited.

**Cause.** Every error of the decoder counted as malformed input, including those of its reader. JSON bodies had the same mistake. After a 503,
`jinhollow train` also trained the round again.

**Fix.** The server answers 503 in place of any 400 if reading the request's body has failed. `jinhollow train` repeats the upload with the same
values.

**Test.** `TestReadErrorOfBodyIsRetryable`, `TestFailedUploadIsRepeatedWithSameBytes`.
