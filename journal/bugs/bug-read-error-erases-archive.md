# A temporary read error erased an intact archive

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** Reads of an archive segment returned EIO for a second. One `GET /v1/rounds/1` in that time shrank the segment to its header. With the error on all four nodes, the rounds were lost and the network halted.

**Cause.** The [fix for bad sectors](bug-unreadable-archive-block.md) read a failing block as zeros. The repair then replaced the only file by a copy without those records, or truncated them as a torn tail.

**Fix.** An archive file with an unreadable block is never truncated or deleted. It is retained under another name, and its records are restored at each start, and [periodically](bug-read-error-at-start-halts.md) while no peer supplies them. It is deleted once all of it has been read.
An unreadable WAL is a disk failure that the node retries, instead of a stop with the advice to discard the data directory.

An unreadable tail of a WAL was a [separate bug](bug-read-error-truncates-wal.md).
Retrying for some seconds was not built: any longer outage would still have erased the file.

**Cost.** A permanent bad sector leaves one extra copy of its file, which each scan reads again. One in the synced part of a WAL keeps the node from signing, with the error in its status, until the other nodes have finished that round.

**Test.** `TestTemporaryReadErrorsLoseNoArchivedRound`, `TestUnreadableLogIsNotReportedAsCorrupt`, `TestReadOutageOnAllNodesLosesNoRound`.
