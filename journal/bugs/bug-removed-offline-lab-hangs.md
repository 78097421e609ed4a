# A lab that was removed while offline blocked for good

Status: fixed

**Found by** the clients.

**Symptom.** `optimizer.step()` never raised `LabRemovedError`.

**Cause.** Peers refuse a removed key, so the node never gets the certificate of its removal.

**Fix.** The status has `key_refused` if over f full nodes refuse the node's key, and all trainers stop on it. Cost: a node cannot
tell a removal from a replacement that it has missed, so a trainer whose node restarts with the replaced key raises too.
A first version required a node without peers, and missed two removed labs that connect to each other. With a peer, the refusals must last 90 s,
because a new member keeps those from before its addition for a minute.

**Test.** `TestKeyIsRefusedOnlyByMoreThanFaultBound`, and `test_lab_that_is_removed_while_offline_raises` in `python/tests/test_end_states.py`.
