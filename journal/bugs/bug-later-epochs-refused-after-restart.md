# A restart changed the verdicts on a lab that does not reshuffle

Status: fixed

**Found by** a model-run tester of the audit on real models.

**Symptom.** After a rolling restart, 10 of that lab's next 16 updates were refused as `replay`.

**Cause.** Samples were kept only in memory, and the rule for a source with only its sketch is far stricter.

**Fix.** A node stores the samples and the rest of its history after each round, without an fsync. That takes up to 20 MB, and about 7 MB of writes per round at 600 labs.
Loosening the rule instead would pay labs that cycle through their own old updates with noise. [Expired samples](bug-fixed-order-after-samples-expire.md) still meet that rule.

**Test.** `TestRestartRestoresTheWholeHistory`, `TestLabWithAFixedDataOrderIsApprovedAfterARestart`, `TestDamagedSampleFilesAreIgnored`.
