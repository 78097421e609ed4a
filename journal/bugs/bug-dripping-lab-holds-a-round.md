# A dripping lab holds a round for the whole grace period

Status: open

**Found by** the adversary `drip` in the simulator, and shown on real nodes by a model-run tester.

**Symptom.** One lab that spreads its upload over the grace period delays the decision by 45 s. Release 0.4.0 took under 10 s. A backoff stops the same lab later, but several labs can take turns.

**Cause.** A round [waits while bytes arrive](../waiting-for-updates.md), so that an honest slow upload is not lost. No fix has been tried.

**Test.** `TestDrippingLabDelaysItsFirstRoundLittle` is expected to fail.
