# Peers dial a withdrawn address

Status: fixed

**Found by** a model-run tester of roster changes, and one of upgrades.

**Symptom.** After a lab had deleted `advertised_address`, all peers kept the dead address. With one more full node down, a restarted light node never
became current.

**Cause.** An empty setting signed no record, so the older one stayed valid. The comparison also ran only at a start or a change, before a node with a
lost disk had learned its own record.

**Fix.** An empty setting means the roster's address, and the event loop signs again whenever the lab's record differs from the setting. It costs a
map lookup per batch.

**Test.** `TestAdvertisedAddressIsWithdrawn`, with the same and with a lost disk.
