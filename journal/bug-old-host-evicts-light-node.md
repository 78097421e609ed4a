# A light lab's old host evicted its running replacement

Status: fixed

**Found by** a model-run tester of the core.

**Symptom.** A light lab's host was replaced, and later its three initial uplinks restarted. When the old host started its node, the replacement exited with
"another process is running with this key", and its update was `rejected` after a 202.

**Cause.** The key check asked only the initial uplinks, which the running node had replaced. A full node's check likewise passed if its first three neighbours were down.

**Fix.** A light node asks all full nodes, and begins no session before a quorum has replied. A full node asks all its gossip neighbours. The founding is unchanged.
Returning to the initial uplinks was not built: it fails while they are down.

Cost: a light node's start makes one more call to every full node. A frozen one delays it by up to 1 s, which before held only for the initial uplinks. The node still dials within 2.25 s.

**Limits,** from reading and not reproduced. A process that has no network for its first 2.25 s, or whose stored roster is outdated, dials before it has asked the right full nodes,
and its links can replace those that the check needs. A full node does not repeat its check then. The newer process can win in those cases; safety does not depend on the check.

**Tests.** `TestKeyCheckFindsALightNodeWithAnyUplinks`, with 10 and 600 full nodes, and `TestKeyCheckFindsAProcessWhileItsKeyCheckPeersAreFrozen` fail without the fix.
`TestReplacementOfAFrozenLightNodeRegistersDespiteFrozenFullNodes` checks that a replacement still starts.
