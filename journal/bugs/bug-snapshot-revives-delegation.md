# A recent snapshot of a running node revives a revoked delegation

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** Two nodes each took a snapshot, revoked their delegation, were killed, and started from the snapshot without `--restored`. Their former delegate then removed a lab alone.
It repeated 5 of 5 times within the snapshot's round, or the next one for a node without a trainer. With the flag, or with three rounds before the kill, the delegation did not return.

**Cause.** A revocation changes only the node's disk. If the node signs nothing more that a certificate or a peer keeps, the snapshot and all peers are in the same state as after a crash.

**Options.**

- End the delegation at every crash. Delegators that lose power together would stop following their delegate.
- Return from a revocation only once a certificate holds a later signature. That takes up to two rounds, and a slow node is in no certificate.
- **Draw a new session at a revocation.** Chosen, and the only one built.

**Fix.** A revocation, or a delegation that replaces another, registers a new session. It returns once a quorum has that before the round's closing, or a decision names it.
The snapshot lacks the session, so the existing rules find it old: by the replies in the same round, and by the decision later. The process keeps its previous session as its own, so no permission changes.
The tester's script no longer revives the delegation: at once, with trainers, and after two rounds of downtime.

**Tests.** `TestRecentSnapshotDoesNotReviveADelegation` and `TestRevocationsCostNoUpdateAndEndNoLaterDelegation`. The signer's interleaving tests have a quarter more seeds, in which processes renew their sessions at random.

**Cost.** A revocation calls a quorum. If none answers, it returns after 15 s with a warning in the log, and the node keeps registering. A snapshot that is restored before that succeeds needs `--restored`.
