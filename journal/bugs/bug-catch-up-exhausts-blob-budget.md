# Failed downloads used up the budget at all peers

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** A node with a full disk, or one that kept crashing, downloaded a checkpoint until every peer refused it. A round that needed it then took 5
minutes.

**Cause.** Chunks that could not be stored were requested again, a crash discards a download, and the budget refills mainly with new rounds.

**Fix.** A node requests no chunk until the write that failed succeeds. From 30 s after a round's deadline, the full nodes that are over their budget share a
reserve of one checkpoint per 10 s at each peer. Faulty full nodes can spend that reserve, which costs the peer that bandwidth and brings the old wait back.

**Test.** `TestDiskThatIsTooFullForACheckpointStaysReported`, `TestFullNodesShareOneReserveWhileARoundIsStalled`.
