# A read error during the start hides the archive until another restart

Status: open

**Found by** a model-run tester of the storage fixes, on real processes.

**How it showed.** All four nodes started while reads of the archive failed for 2 s. They then reported round 1 and signed nothing. No message advised the restart that restores everything.
With the fault on one or two nodes, those caught up from their peers.

**Cause.** The chain's head is loaded from the readable records. The scrubber retries a [retained file](bug-read-error-erases-archive.md) only for rounds up to that head.

**No fix was tried.** The scrubber could retry the last segment and advance the head, which the replica would have to follow.

**Test.** `TestNodesResumeAfterAReadOutageDuringTheirStart` is expected to fail.
