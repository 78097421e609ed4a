# A vote that replaced all full nodes lost the evidence

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** Twenty rounds after the change, `GET /v1/evidence` was empty on all new full nodes, although a lab was still banned and the former full nodes ran.

**Cause.** Proofs were requested only from the full nodes of the roster in force.

**Fix.** They are requested from the same nodes as [the recipe](bug-recipe-lost-in-handover.md), which include the former full nodes. Cost: a request may wait for one that is gone.

**Test.** `TestNewFullNodesFetchEvidenceFromTheRemovedOnes`.
