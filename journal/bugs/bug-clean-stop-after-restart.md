# A clean stop directly after a restart abandoned the update

Status: fixed

**Found by** a model-run tester (delivery timeouts and timers), as a lead that a test then confirmed.

**Symptom.** A node with a signed update got SIGTERM in its first moments, and exited at once with 1.

**Cause.** It had no neighbour yet and was not current, which `Drain` took for isolation.

**Fix.** Isolation ends `Drain` only from 10 s after the start. An isolated node therefore stops up to 10 s later.

**Test.** `TestDrainDirectlyAfterARestartKeepsTheUpdate`, and `TestDrainOfAnIsolatedNodeEndsBeforeTheDeadline` for the bound.
