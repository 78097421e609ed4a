# A node that reopened a round without its WAL was banned

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** An operator freed a full disk by deleting `wal/`. The node reopened the round, signed a second first event, and was banned.

**Cause.** The retry after a disk failure trusted whatever the WAL held.

**Fix.** The signer keeps the number of synced records of the round that it closed last. A WAL that reopens with fewer counts as a lost disk. It costs that node
an abstention of two rounds.

**Test.** `TestNodeThatLostSyncedWALRecordsAbstains`.
