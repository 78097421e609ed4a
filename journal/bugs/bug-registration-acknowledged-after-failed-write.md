# A registration is acknowledged although its write has failed

Status: fixed

**Found by** a model-run review, and then by a model-run tester on real processes of 0.5.0.

**Symptom.** One write of a full node's WAL fails after 0.6 s, and the node still confirms the registration. A restored copy of the lab's directory then gets a quorum too.
Both processes sign a header, and the honest lab is banned.

**Cause.** The reply was built in one task of the event loop, and synced in a later one. In between the write failed, the round was dropped, and the maintenance reopened it from its WAL.
The sync then saw no failure.

**Fix.** `Replica.PrepareRegistrationSync` remembers the instance of the round that has served the call, and the sync fails for any other. A call that coincides with the end of a round is repeated once.

**Test.** `TestRegistrationIsAcknowledgedOnlyByTheRoundThatHasStoredIt`.
