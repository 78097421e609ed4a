# A read error during the start hid the archive until another restart

Status: fixed

**Found by** a model-run tester of the storage fixes, on real processes.

**How it showed.** All four nodes started while reads of the archive failed for 2 s. They then reported round 1 as current and signed nothing.

**Cause.** The chain's head is loaded from the readable records. The scrubber retried a [retained file](bug-read-error-erases-archive.md) only for rounds up to that head.

**Fix.** The chain retries the retained files after its head, at intervals that grow from 1 to 16 s, and advances the head as catch-up would. A node whose WAL is ahead of its
archive is not current, and its `stall_reason` names the rounds. The other files had defects of the same kind:

| After a read error at the start | Before | Now |
|---|---|---|
| Audit sketches and their samples | Deleted | Retained, and loaded in the first round in which they are readable, as are the digests |
| Evidence | Hidden until a restart | Retried with the archive |
| Stored chunks | Forgotten, and overwritten if the watermark was unreadable too | Kept and retried every 5 s. The round reopens once a missing one is readable |
| `proposals`, `addresses` | Loaded as empty, then overwritten | [Retained and merged later](bug-read-error-replaces-small-files.md). While the archive is behind the WAL they are not overwritten |

**Tests.** `TestNodesResumeAfterAReadOutageDuringTheirStart`, `TestUnreadableArchiveIsNotCurrentAndLosesNoProposal`, `TestUnreadableProposalsAndAddressesDoNotLoadAsEmpty`,
`TestTemporaryReadErrorAtTheStartLosesNoSketchOrSample` and `TestTemporaryReadErrorDuringRecoveryLosesNoChunk` fail without the fix. `TestEvidenceIsRestoredAfterAReadErrorDuringTheOpen` covers the evidence.
