# A node never sent an attestation that equalled an overridden one

Status: fixed

**Found by** a model-run tester of recovery and retention.

**Symptom.** More than f full nodes attested the right roots, then wrong ones under a faulty build, and were repaired. `model recompute` did not resume the round.

**Cause.** `PublishNote` dropped a durable note that equalled any earlier own note, although [a creator's latest attestation counts](bug-replaced-attestation-ignored.md).
The node counted its third attestation itself, and its peers kept the second. From reading, the same could hit a node that attested one table, restarted, expected another, and decided the first.

**Fix.** A stripe attestation is dropped only if it equals the creator's latest one. Other notes are treated as before.
Each restart can now add notes, so a node also stops attesting an undecided table at a quarter of the stream's 32 KiB. The limit of 16 notes alone allowed 33 kB at 64 stripes.

**Tests.** `TestStripeAttestationIsDroppedOnlyIfItRepeatsTheLatest` and `TestRestartsLeaveCapacityToAttestTheDecidedTable` fail without the fix.
With real processes and 4 or 2 of 4 faulty nodes, the round finishes after the restart with the repaired build, without a command.

**Cost.** A node that has published 8 KiB of attestations in a round, which takes several restarts, attests only after the decision. The format is unchanged.
