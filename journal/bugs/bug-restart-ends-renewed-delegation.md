# A restart deletes a delegation that was renewed on a new disk

Status: fixed

**Found by** a model-run tester, on real processes. The fix of [a delegation that returns](bug-ended-delegation-returns.md) had caused it.

**Symptom.** After a lost disk the operator delegated again, and restarted the node while it still abstained. The delegation was deleted, with only a log line.

**Cause.** The signer took any evidence of an old directory for a reason to end the stored delegation, also evidence that was older than the delegation.

**Fix.** A delegation stores the evidence of its time: the cause of the abstention, and the session that the decisions name. Only other evidence ends it. The file gains an optional field.
Two kinds cannot be told from earlier ones, and always end it: `--restored`, and a missing session 0. So the restart still ends it under a protocol version without sessions, or if no decision has named a session of the key.
Refusing a delegation during the abstention was simpler, but would have made the operator wait for up to two rounds.

**Test.** `TestDelegationDuringAnAbstention`, which also restores backups from the abstention.
