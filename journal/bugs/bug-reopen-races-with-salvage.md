# A read during the retry after a disk failure could delete archived rounds

Status: fixed

**Found by** a model-run review of the storage fixes. It was shown in a unit test, and not on real processes.

**Symptom.** If a read error ended while a node reopened its archive, the node lost a segment of up to 128 rounds, and depended on its peers for them.

**Cause.** `Reopen` opened a second `Archive` before it closed the first, and a read of either can salvage a segment. The first restored the records and deleted the retained file. The second then replaced the segment by its empty copy.

**Fix.** `Reopen` first closes the archive, which waits for its scans and writes. Cost: until the new one is open, a read that needs a scan fails. Indexed rounds stay readable.

**Test.** `TestReaderDuringReopenLosesNoArchivedRound` fails without the fix. `TestReopenCanBeRepeatedAfterAFailure` covers the retry.
