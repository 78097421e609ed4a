# An abstaining node reported a lost quorum as overload

Status: fixed

**Found by** a model-run tester of the operator's tools.

**How it showed.** Two of four full nodes lost their disks, one in the grace period. Both said "a quorum is active ... overloaded", and named the healthy nodes as awaited.

**Cause.** A node counted the markers of a grace step only after its own marker, and a node that does not sign emits none. A count of 0 also meant "not waiting".

**Fix.** The step's timer suffices, and `Status.IsAwaitingMarkers` is separate from the count. Only reports use either.

**Test.** `TestObserverReportsTheGraceStepThatLacksAQuorum`.
