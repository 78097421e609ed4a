# A stopping node abandons its update, or another lab's key

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A stopping node exited after 3 s of isolation instead of 10, and lost its update. Two stopping full nodes took each other's keys as delegates, exited with 0, and lost both updates.

**Cause.** `Drain` counted the 10 s from the start of the process. A stopping node accepted further keys, and `Drain` ignored those that it held.

**Fix.** The 10 s count from the start of each outage, and one timeout now covers both isolation and a missing quorum in round 1. A stopping node refuses keys, and stays for the round if it holds any.

**Tests.** `TestDrainOutlastsShortOutages` and `TestTwoFullNodesThatStopTogetherKeepBothUpdates`. [Key shares](../key-shares.md) have since replaced the delegates.
