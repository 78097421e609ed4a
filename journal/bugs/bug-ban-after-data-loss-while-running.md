# A node whose data directory became empty was banned

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** The volume of a running node was detached, or its files deleted. The node signed twice, and never caught up.

**Cause.** The retry after a disk failure ran none of the checks of a start, and did not create `models/` again.

**Fix.** A node whose `signer.json` has disappeared exits, because its lock may be gone too. The next start recovers as from a lost disk. The loss of other
files is repaired without a restart.

**Test.** `TestNodeStopsIfItsDataDirectoryIsEmptied`.
