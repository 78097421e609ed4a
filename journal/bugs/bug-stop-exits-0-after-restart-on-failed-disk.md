# A stop after a restart on a failed disk hid the undelivered update

Status: fixed

**Found by** a model-run tester of timers and outages, as a lead that a test then confirmed.

**Symptom.** A node published, was restarted while its WAL could not be opened, and then stopped without an error.

**Cause.** A new process learned of its header only from the WAL.

**Fix.** `Drain` also reads the receipt of the undecided round, which is stored before the 202. It has no cost.

**Test.** `TestDrainAfterARestartOnAFailedDiskReportsTheUpdate`.
