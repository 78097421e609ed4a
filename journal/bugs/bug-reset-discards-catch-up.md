# A connection reset restarts a slow catch-up

Status: fixed

**Found by** a model-run tester of follow-up fixes.

**Symptom.** A light node that followed aggregates beyond the served rounds discarded its model after one reset, and downloaded another checkpoint.

**Cause.** [The rule](bug-slow-downlink-never-catches-up.md) that gives up when every neighbour refuses also held without neighbours, and after calls
that a lost connection had failed.

**Fix.** Only a peer's answer counts as a refusal, and at least one is required. Cost: a node without neighbours keeps its model for up to a minute.

**Test.** `TestSlowCatchUpKeepsItsModelAcrossAConnectionReset`.
