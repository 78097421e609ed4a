# After a full handover nobody has the recipe or model 0

Status: fixed

**Found by** a model-run tester of known faults.

**Symptom.** Labs that had joined without the recipe and replaced all founders answered 404 for it, and 503 for model 0, although the founders still
ran.

**Cause.** Both were fetched only from the full nodes of the roster in force.

**Fix.** The recipe and missing model files are also requested from the full nodes that the last such change removed or demoted. The transport can
call a removed member, whose key and address stay in the roster. Cost: a retrieval may wait for former nodes that are gone.

**Test.** `TestRandomRosterChanges` requires both on every new full node.
