# A clean stop loses the update at a long period

Status: fixed

**Found by** a model-run tester of known faults.

**Symptom.** With a period of 130 s or more, SIGTERM after a 202 exited with 0 within 0.1 s, and the update was `rejected`.

**Cause.** `Drain` waited for the round only if the deadline was 60 s before the timeout of 3 minutes. Otherwise it returned after the upload,
although only this node has the key, and a round closes early once every lab has published.

**Fix.** The second mode and the default timeout are deleted: a node waits until its round ends. If a stall, isolation, a second signal or
`--stop-timeout` ends the wait before the decision, it says so and exits with 1. Cost: a stop can take a whole period, and a node that is stopped
together with the rest of its quorum exits with 1.

**Test.** `TestCleanStopAfterTheAcknowledgementKeepsTheUpdate`. Its case "far deadline" had required the early return; now no case restarts the node.
`TestDrainRefusesUpdatesAndIsBounded` checks the error.
