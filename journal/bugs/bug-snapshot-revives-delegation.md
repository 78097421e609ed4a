# A recent snapshot of a running node revives a revoked delegation

Status: open

**Found by** a model-run tester, on real processes.

**Symptom.** Two nodes each took a snapshot, revoked their delegation, were killed, and started from the snapshot without `--restored`. Their former delegate then removed a lab alone.
It repeated 5 of 5 times within the snapshot's round, or the next one for a node without a trainer. With the flag, or with three rounds before the kill, the delegation did not return.

**Cause.** A revocation changes only the node's disk. If the node signs nothing more that a certificate or a peer keeps, the snapshot and all peers are in the same state as after a crash.

**Options.** None is built.

- End the delegation at every crash. Delegators that lose power together would stop following their delegate.
- Return from a revocation only once a certificate holds a later signature. That takes up to two rounds, and does not end in a stall.
- Draw a new session at a revocation, and return once a quorum has registered it. This is the likely fix. It changes the rules that prevent double signing, and needs their interleaving tests.

**Test.** `TestRecentSnapshotDoesNotReviveADelegation` is expected to fail.
