# The agreement on a skip could use up a node's notes

Status: fixed

**Found by** a model-run review of protocol version 4, before its release.

**Symptom.** In a simulation, 30 pairs of `skip` and `recompute` took 223 notes of one node, and an hour of delayed messages 162. Gossip drops those beyond 128, attestations
too, and the round could then get neither the skip nor its model.

**Cause.** Nothing bounded the number of attempts, and the timeouts grew only linearly with the step.

**Fix.** After three releases, a node proposes another only if it has a model of the round, which then ends the round. The timeouts double. A higher limit would have
let faulty nodes send more notes in every round. Cost: after three releases a request cannot be withdrawn while the data is still lost.

**Tests.** `TestRepeatedReleasesLeaveEnoughNotesForEitherOutcome`, `TestAnHourOfSplitStepsDoesNotExhaustTheNotes`.
