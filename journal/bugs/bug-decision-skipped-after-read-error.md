# A read error hid a decision from the signer, and a failed write lost the link measurements

Status: fixed

**Found by** a model-run reader of the disk code.

**Symptom.** After one failed read of a stored decision, neither the check for an old directory nor the fetch of evidence saw that round. After a failed
write of `links.json`, a restart used older advice.

**Cause.** Both were marked as done before the operation had succeeded.

**Fix.** The disk failure lasts until every decision has been read, and the write of the measurements is repeated.

**Test.** `TestDecisionThatCouldNotBeReadIsHandledBeforeTheRoundReopens`, `TestFailedWriteOfMeasurementsIsRepeated`.
