# Conflicting notes let one full node choose a lost update

Status: fixed

- **Found by:** a model-run tester of the voting.
- **How it showed:** A faulty full node gave its victim 128 attestation notes, and the others 16 that filled the stream. The update of the victim was
  `rejected` as unavailable.
- **Cause:** The others dropped the further notes of the victim unverified, requested them again at each timeout and at each change of the upstream,
  and charged the victim for every answer. An unsigned note sufficed to change the upstream.
- **Fix:** The next note of a stream is verified even if it does not fit. If it is valid, its creator is faulty, and the stream is closed for the
  round. An upstream moves only when an item is admitted. Refunding every requested item was considered and not built: a faulty neighbour can provoke
  requests, and would then send for free.
- **Test:** `TestConflictingNotesAreNotRequestedAgainAndAgain`, `TestUnverifiedItemsMoveNoUpstream`.
