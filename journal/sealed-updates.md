# Sealed updates

**Problem.** Holders could read an update before the round closed. Release 0.2.0 fought copies by arrival order, which delayed verdicts, paid noisy copies and could exclude the author.
These decisions were reasoned, not measured against each other.

- **AES-256-CTR, not an authenticated mode.** The chunk tree authenticates the ciphertext already, and the aggregation reads 14 kB at any offset of each of 600 pieces.
- **The ciphertext stays on disk, and every read decrypts.** Rewriting 3 GB as plaintext would double the writes, and a holder must still serve the ciphertext with its proof.
- **The key stream and the commitment are bound to participant and round.** Otherwise a copier hashes the victim's ciphertext under its own number and repeats the victim's key.
- **The key derives from the roster key,** so a restarted lab stores nothing more. Two payloads of one round would share a key stream, but they are evidence against that lab anyway.
- **The reveal holds the chunk root,** so it verifies against a header or a table alone, in 64 bytes.
- **Fingerprint terms sit in a Merkle sum tree.** Each holder can check only its own term. Listing all 64 in the reveal would have added 2 MB of flooding per node, and listing them in each frame
  384 bytes to chunks as small as 2 kB. The sum takes the last 6 bytes of each node, which leaves 104 bits against collisions. The first version did not check that padding leaves sum to 0, so with 30
  stripes a lab could choose its fingerprint.

The price is one dissemination for closing and one for the keys when labs publish early, and the audit of all pieces at once. A lab that fails between publishing and closing loses the round.
