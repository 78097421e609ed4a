# A lab that was removed while offline blocked for good

Status: fixed

**Found by** the clients.

**Symptom.** `optimizer.step()` never raised `LabRemovedError`.

**Cause.** Peers refuse a removed key, so the node never gets the certificate of its removal.

**Fix.** The status has `key_refused` if the node has no peer and over f full nodes refuse its key, and all trainers stop on it. Cost: a node cannot
tell a removal from a replacement that it has missed, so a trainer whose node restarts with the replaced key raises too.

**Test.** `TestKeyIsRefusedOnlyByMoreThanFaultBound`, and `test_lab_that_is_removed_while_offline_raises` in `python/tests/test_end_states.py`.
