# A lab that was added again reported `removed` while it reached no peer

Status: fixed

**Found by** a model-run review of the [fix for its catch-up](bug-readded-lab-reported-removed.md).

**Symptom.** A lab was removed, stopped, added again and started during a partition. After 15 s its phase was `removed`, at which a trainer exits.

**Cause.** Once its history had not grown for 10 s, a node took its membership from that history, also if no peer had answered.

**Fix.** A node that was not current at its removal reports `removed` only while over f full nodes refuse its key, or if the run has ended. In a large network over 12 refusals suffice
if they are most of its dial failures. Otherwise it reports `joining`, and names the full nodes that it cannot reach.

**Cost.** The trainer of a removed lab that restarts without a network waits instead of exiting.

**Test.** `TestLabThatWasAddedAgainIsNotReportedAsRemovedDuringAPartition` fails without the fix. `TestLabThatWasAddedAgainIsNotReportedAsRemovedBeforeItsCatchUp` requires `removed` from a connected node.
