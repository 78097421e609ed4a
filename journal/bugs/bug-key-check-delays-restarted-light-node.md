# One unreachable full node costs a restarted light lab its update

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** A light lab 200 ms away crashes at the closing, and starts again 1 s later. Its update is rejected if the connections to one of seven full nodes hang.

**Cause.** A running light node has links to any three full nodes. So after a quorum had answered, the key check waited another second for the rest, and held back all links and the registration.

**Fix.** A process that holds the directory lock of its predecessor ends the check with the quorum, unless a challenge is pending. Copies and new directories, which are the usual second processes, still wait.

**Cost.** Such a restart misses a process on another host whose three uplinks all answer after the quorum. It then replaces that process, which is safe.

**Test.** `TestRestartedLightNodeWaitsOnlyForAQuorumIfItsPredecessorHasEnded`.
