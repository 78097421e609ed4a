# A read error during the start replaced an intact `signer.json`

Status: fixed

**Found by** a model-run tester of the storage fixes, on real processes.

**How it showed.** Two of four full nodes started while reads failed for 2 s. Both abstained as after a lost disk, and the network needed `--force-signing`.

**Cause.** An unreadable block [read as zeros](bug-unreadable-archive-block.md), so the record counted as malformed and was overwritten.

**Fix.** The start fails if the record or the session registry is unreadable. Cost: a bad sector in either needs an operator.

**Test.** `TestUnreadableFileDoesNotCountAsMissing`.
