# Overloaded links give honest labs a backoff

Status: fixed

**Symptom.** Four full nodes have 3.2 Mbit/s, and 30 labs need 6.5. In 8 of 15 simulations, over five seeds and three versions of the code, an honest lab got a backoff in rounds 4 to 7.

**Cause.** Once the period has doubled, about half of the updates arrive. Fewer than two fifths of the timely ones are then late, so each counts against its lab.

**Fix.** No backoff starts while overload has lengthened the period. Faulty labs alone cannot cause that state.

**How it was found.** Removing the audit stripe had merged two download priorities on the fixed ring by accident, and the test's seed then accepted 14 updates in round 5. With the priorities apart again, it ended in this backoff.
The number of accepted updates in such rounds is chaotic. The period grows only while under half are accepted, so a later round can still fall below half.

**Tests.** `TestOverloadLengthensThePeriodUntilTheModelMoves` and `TestOverloadedRoundsStartNoBackoff`.
