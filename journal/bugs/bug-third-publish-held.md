# A held publish kept its upload slot

Status: fixed

**Found by** the API.

**Symptom.** On a node without a quorum, the third of three publish requests was answered after 90 s instead of 45 s.

**Cause.** The slot was released after the wait for the confirmation.

**Fix.** It is released once the update is signed.

**Test.** `TestHeldResponseHasNoUploadSlot`.
