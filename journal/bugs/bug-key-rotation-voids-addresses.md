# A change cuts off full nodes that have moved

Status: fixed

**Found by** a model-run tester of the fixes of roster changes.

**Symptom.** When all full nodes had moved by `advertised_address`, replacing their keys stalled the network, and removing them lost the rollback
checkpoints.

**Cause.** The change voids a lab's address record, so everybody dialed the founding addresses, and the new records could not spread.

**Fix.** A void record stays as a local hint, also across a restart, until the lab signs a new one. Half of the dials use it, because a stolen key may
have signed it. Cost: until then half of the dials to that lab fail.

**Test.** `TestMovedNodesAreReachedAfterAKeyRotation` and `TestRemovedNodeIsReachedAtItsAdvertisedAddress`.
