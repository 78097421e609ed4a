# SIGTERM did not stop a node that waited for a quorum in round 1

Status: fixed

**Found by** a model-run tester of storage.

**Symptom.** A lab had a 202 in round 1, all four nodes crashed, and two started again. The lab's node still ran 200 s after SIGTERM, with a period of 10 s.

**Cause.** `Drain` waited for a model, a stall or isolation. The timer of round 1 starts only with a quorum, and a round without a timer never stalls.

**Fix.** `Drain` waits at most 10 s for that timer, in addition to the first 10 s of the process. On real processes, the node exited with 1 after 15 s and
reported the undelivered update. With all four nodes restarted, it exited with 0 after 6 s.

Cost: if the quorum returns later, the update counts only if the node is started again, as after a stall.

**Test.** `TestDrainInRound1WaitsForAQuorumUntilATimeout` fails without the fix. It also checks that the update is accepted if the quorum returns in time.
