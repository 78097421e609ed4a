# A node could not start on a disk that filled at a multiple of 128 rounds

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** The start failed with "no space left on device".

**Cause.** Opening an empty segment wrote its header.

**Fix.** The archive writes a log's header with its first record. A start that must rebuild a damaged file still needs the space for it.

**Test.** `TestArchiveWithAnEmptySegmentOpensOnAFullDisk`.
