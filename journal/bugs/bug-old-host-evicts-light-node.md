# A light lab's old host evicted its running replacement

Status: fixed

**Found by** a model-run tester of the core.

**Symptom.** A light lab's host was replaced, and later its three initial uplinks restarted. When the old host started its node, the replacement exited with
"another process is running with this key", and its update was `rejected` after a 202.

**Cause.** The key check asked only the initial uplinks, which the running node had replaced. A full node's check likewise passed if its first three neighbours were down.

**Fix.** A light node asks all full nodes, and begins no session before a quorum has replied. A full node asks all its gossip neighbours. The founding is unchanged.
Returning to the initial uplinks was not built: it fails while they are down.

Cost: a light node's start makes one more call to every full node. A frozen one delays it by up to 1 s, which before held only for the initial uplinks. The node still dials within 2.25 s.

A start [without a network or with an outdated roster](bug-second-process-evicts-running-node.md) was a separate bug.

**Tests.** `TestKeyCheckFindsALightNodeWithAnyUplinks`, with 10 and 600 full nodes, and `TestKeyCheckFindsAProcessWhileItsKeyCheckPeersAreFrozen` fail without the fix.
`TestReplacementOfAFrozenLightNodeRegistersDespiteFrozenFullNodes` checks that a replacement still starts.
