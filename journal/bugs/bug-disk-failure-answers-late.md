# An upload during a disk failure was refused as late

Status: fixed

**Found by** a model-run review of the storage fixes. It was not run on real processes.

**Symptom.** An upload got 409 `late` although a retry in the same round succeeded.

**Cause.** `StorePayload` took closed payloads for the end of the round. A disk failure also closes them.

**Fix.** The answer is 503 unless the round is decided.

**Tests.** `TestUploadDuringADiskFailureIsNotLate` fails without the fix.
