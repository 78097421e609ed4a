# Calls that a pause had held could suspend a correct peer

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** In a unit test, 33 calls that reached the event loop at once made their caller an offender.
- **Cause:** The limit allowed for 16 held calls, which is the number that a caller has in flight. But a cancelled call stays in the callee's socket or queue of tasks, and the caller then makes another.
- **Fix:** The burst covers 512 held calls. The rate is unchanged, so a flooder gets 496 more calls before its suspension.
- **Test:** `TestCallsThatAPauseHasHeldAreNoOffence`. `TestCallerIsSuspendedOnlyBeyondTheLimitOfThreeMachines` needs minutes instead of 10 s to exceed the burst at the same rate.
