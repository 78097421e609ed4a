# A removed lab that restarted during the handover reported `joining`

Status: fixed

**Found by** a model-run tester of the storage fixes, on real processes.

**Symptom.** Its trainer waited for 112 s at a period of 120 s.

**Cause.** An [earlier fix](bug-partitioned-readded-lab-reported-removed.md) required that the full nodes refuse the key. During the handover they admit it as a guest.

**Fix.** Replies that claim no later certificate also confirm a removal, from over f full nodes or from 13.

**Tests.** `TestRemovedLabThatRestartsDuringTheHandoverIsReportedAsRemoved` fails without the fix.
