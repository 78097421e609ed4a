# An early round was `stalled` before its deadline, and a clean stop abandoned the update

Status: fixed

**Found by** a model-run tester (delivery timeouts and timers).

**Symptom.** While an early round waited for an upload, the nodes reported `stalled` 21 s before the deadline. The uploading node had got SIGTERM, exited with 1, and lost its update.

**Cause.** The delay of the stall report counted from the early closing, and `Drain` ends at a stall.

**Fix.** A closed round counts it from the deadline until the cut. The cost: if the quorum is lost between an early closing and the cut, the stall is reported only after the deadline.
A light node does not see the cut, so there this holds until the decision.

**Test.** `TestEarlyRoundIsNotStalledBeforeItsDeadline`.
