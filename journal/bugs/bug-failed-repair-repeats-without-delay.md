# A failed repair of a model file was repeated without delay

Status: fixed

**Found by** a model-run reviewer of the model store.

**Symptom.** While a pin was unusable and its download failed, the node hashed it, requested it and logged an error in a loop. Seen in a unit test only.

**Cause.** `repairFile` first tries to rebuild the model from the stored files, and `openFirst` queues the damaged one again.

**Fix.** `repairFiles` waits 1 s after an error. The retries stay, so that the file is replaced once a peer has it.

**Cost.** Each failed repair delays the queued checks of other files by 1 s.

**Test.** `TestFailedRepairIsRepeatedAfterADelay` fails without the fix.
