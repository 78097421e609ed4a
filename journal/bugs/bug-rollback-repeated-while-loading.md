# A rollback is not reported while its model loads

Status: fixed

**Found by** a model-run tester of the fixes of roster changes.

**Symptom.** Between the model certificate of a rollback and the node's own load, the status had no `last_rollback`, so `model rollback` opened a
second one.

**Cause.** A fix had moved `last_rollback` into the cache of recent rounds, whose key had only the decided and the finalized round.

**Fix.** The key also has the config in force. It has no cost.

**Test.** `TestRollbackIsReportedBeforeTheNodeHoldsItsModel`.
