# A lab that was added again reports `removed` while it reaches no peer

Status: open

**Found by** a model-run review of the [fix for its catch-up](bug-readded-lab-reported-removed.md). It was not run on real processes.

**Symptom.** A lab was removed, stopped, added again and started during a partition. After 15 s its phase was `removed`, at which a trainer exits.

**Cause.** Once its history has not grown for 10 s, a node takes its membership from that history, also if no peer has answered.

**Attempts.** None.

**Test.** `TestLabThatWasAddedAgainIsNotReportedAsRemovedDuringAPartition` is expected to fail. `TestLabThatWasAddedAgainIsNotReportedAsRemovedBeforeItsCatchUp` is the control.
