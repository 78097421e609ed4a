# Damage to the own payload lost an acknowledged update

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** One bit of the lab's `payloads/` file flipped before the upload, or the node restarted without that file after a complete upload. An identical
retry got 202, and the table said `rejected`.

**Cause.** A retry only compared hashes. Nothing stored a damaged own chunk again, and after a restart the reveal took its chunk root from a stored chunk.

**Fix.** The WAL record of the own header holds the reveal, so the holders' copies are opened even without the file. The sealed payload stays in memory until
the decision, and a damaged chunk is rewritten from it and offered again. A retry in the open round checks every stored chunk, and makes the missing ones durable
before it is answered. If a restart has lost chunks that no full node has, `upload_problem` asks for that retry.

**Cost.** One payload more in memory until the decision: 0.39 bytes per parameter at 3 bits. The WAL has a new record type, which earlier builds refuse.

**Tests.** `TestDamagedOwnPayloadIsRepairedFromMemory`, `TestUploadedUpdateIsRevealedWithoutThePayloadFile`, `TestRetryRepairsThePayloadOnDisk` and
`TestRetryRestoresALostPayload`, each on a full and a light node.
