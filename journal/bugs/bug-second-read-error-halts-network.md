# A second start with archive read errors halted the network

Status: fixed

**Found by** a model-run tester of the storage fixes, on real processes.

**Symptom.** Two of four full nodes twice started while their archives were unreadable for 2 s. Both then abstained with `the WAL of round 1 has 0 of its 3 synced records`, and the round stalled.

**Cause.** With the archive hidden, a node opened round 1 again and recorded the length of its new WAL. That WAL was pruned, so the next such start took it for lost.

**Fix.** The signer neither records nor checks the length of a WAL that it has pruned before.

**Tests.** `TestPrunedWALStartsNoRecovery` fails without the fix.
