# A lab that is cut off at the closing loses an update that the holders store

Status: fixed

**Found by** a model-run test of the brief's third failure on 600 real nodes.

**Symptom.** 30% of the labs were cut off or frozen at the closing, and lost their updates, although the holders had every piece. So did a lab that was down for 3 s then.

**Cause.** Only the lab had its seal key, which it may reveal only after the closing.

**Fix.** [Key shares](../key-shares.md), which also has the cost.

**Tests.** `TestUploadedUpdateCountsWhateverHappensToItsLab`, and `TestOutageAtTheClosingCostsNoUploadedUpdate`. Without the shares, the three outages of the latter reject 57 updates, which are all those of the labs that they hit.
It also passes with a partition and `-outage-nodes 600`.
