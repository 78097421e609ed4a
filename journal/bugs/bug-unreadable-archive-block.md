# One unreadable block stopped a node for good

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** After a failed fsync on a thin volume, a block of the archive read as EIO. The node neither resumed nor started, and its status kept the first
error.

**Cause.** Only a checksum mismatch counted as damage.

**Fix.** A block that fails twice reads as zeros in every log and small file, so the checksums and the existing repairs apply. Doing so for each read of a
payload failed the new test, because the lab's file may be the only copy; a chunk is given up only when its round reopens. The status shows the retry's error.

**Test.** `TestUnreadableBlockCostsOnlyItsRounds`, `TestNoDiskFailureLosesAConfirmedUpdate`, `TestCatchUpSurvivesTheFailureOfAnyDiskOperation`.
