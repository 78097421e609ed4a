# A delegation that has ended returns

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** Two nodes revoked a delegation and were later restored from backups. Their former delegate then removed a lab alone. Likewise, a delegate that was demoted and promoted again, or got its earlier key back, gave itself a weight of 1000.

**Cause.** The stored delegation was compared only with the present config, and was trusted whatever the age of its directory.

**Fix.** A delegation is in force only if its delegate has had the role and the key in every config since. A stored one waits until the signer has confirmed the directory, and is deleted if that is old.
After a crash it therefore resumes up to two rounds later. A file of 0.5.0 has no round, and counts from round 1.
A snapshot of a running node that is restored without `--restored` is recognized only if a later certificate or a peer has a signature that it lacks ([open](bug-snapshot-revives-delegation.md)).

**Test.** `TestDelegationOfAnOldDirectoryEnds` and `TestLapsedDelegationDoesNotReturn`.
