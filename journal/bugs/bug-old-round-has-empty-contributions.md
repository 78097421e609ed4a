# A round of protocol version 2 had empty contributions

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** After an upgrade from 0.3.0, `GET /v1/rounds/{r}/contributions` listed no lab for an earlier round that had moved the model. An empty list means that it did not.

**Cause.** Aggregates record contributions only from protocol version 3 on, and the store returned their absence as an empty list.

**Fix.** Such a round gets 410 `pruned`, with the cause. `roster weights` stops at it, as at a deleted aggregate.

**Test.** `TestScripts/upgrade_from_0.3.0`.
