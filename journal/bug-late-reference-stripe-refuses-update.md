# An honest uneven update is refused if a reference stripe is 3 s late

Status: open

**Found by** a model-run fixer of [the substitute's audit](bug-substitute-refuses-uneven-update.md), by reading. A model-run tester reproduced it in one node's audit. It was not run on real processes.

**Symptom.** The same stripe of all seven updates is ten times as large as the others. A substitute holder has that stripe of one lab, and receives the others' pieces after the timeout.
It refuses that update as `norm_too_large`. With four full nodes of which one is down, [one refusal rejects an update](bug-false-refusal-at-four-full-nodes.md).

**Cause.** After 3 s without a new chunk or piece, the node counts each lab whose piece it lacks with its deviations in other stripes. A refusal is final.
The timeout exists because a lab can withhold its pieces.

**Attempts.** None.

**Test.** `TestSubstituteHolderEndorsesASharedDeviationAfterALateReferenceStripe` is expected to fail after the timeout, and passes before it.
`TestAuditWaitsForReferenceStripesOnlyWhileChunksArrive` covers the timeout's duration.
