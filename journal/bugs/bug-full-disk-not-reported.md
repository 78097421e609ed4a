# A disk that was too full for a checkpoint was reported as catching up

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** With 10 MiB free and a checkpoint of 16 MiB, three quarters of the status answers did not name the disk.

**Cause.** A probe of 1 MiB ended the failure.

**Fix.** The failure lasts until the pending write of a model file or download succeeds.

**Test.** `TestDiskThatIsTooFullForACheckpointStaysReported`.
