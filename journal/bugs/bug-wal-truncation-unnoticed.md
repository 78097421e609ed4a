# A truncated WAL went unnoticed locally

Status: fixed

**Found by** a model-run check of the code.

**Symptom.** A WAL that lost its last records after a clean stop opened without an error. The key could sign twice if no peer that answered held them.

**Cause.** Nothing outside the WAL said how long it was.

**Fix.** `signer.json` records the number of synced records at a shutdown, and a shorter WAL counts as a lost disk. After a crash no local rule can do that: a
lost last batch leaves the same bytes as one that was never synced, and a second fsync only moves the question to the second file. The node then signs no new
header in that round and asks its peers, as before.

**Test.** `TestNodeThatLostSyncedWALRecordsAbstains`.
