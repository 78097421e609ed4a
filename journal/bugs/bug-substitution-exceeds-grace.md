# At a long period, one failed full node cost most updates

Status: fixed

**Found by** a model-run tester of scale.

**Symptom.** With 4 full nodes and the period of 10 minutes that `genesis create` asked for, a full node that failed or rebooted 100 s before the deadline cost up to 18 of 28 updates.

**Cause.** A holder that had stored its pieces was replaced only after the closing. Its substitutes needed over a minute for their downloads, and the grace period has 45 s.

**Fix.** Where those downloads take over four fifths of the grace period, a node fetches them as spare pieces before the closing, after its own. The sizing and the advice had
already allowed for them. Detecting a silent holder sooner was not built, because it cannot help against one that fails just before the deadline.
The cost is traffic in such networks: at most the `needs link` figure in every round, and not only after a failure.

**Test.** `TestHoldersThatFailBeforeTheDeadlineOfALongPeriodCostNoUpdate` and `TestDeliverySeeds`.
