# A restart reloaded the sketches that a rollback had discarded

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** After a rollback, a further vote and a restart, honest training on the restored model was refused as `replay`.

**Cause.** The audit saw a rollback only while the config that it had made was in force.

**Fix.** The node gives every audit round the last rollback of its chain.

**Test.** `TestRollbackStillAppliesAfterALaterChangeAndARestart`.
