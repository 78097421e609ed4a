# Light nodes that dial at once abort each other's handshakes

Status: fixed

**Found by** a model-run fixer, by reading the accept loop, and then with real transports in virtual time. The simulator does not model handshakes.

**Symptom.** All light nodes dial a full node at once, as after its restart. Half are 100 ms away and half 300 ms. Each needs two connections.

| Light nodes | All are linked after, before; now | Dials until then, before; now |
|---|---|---|
| 1,000 | 0.8 s; not run | 1,500 |
| 2,000 | 1.3 s; 0.8 s | 4,000; 3,000 |
| 4,000 | 6.2 s; 0.8 s | 24,077; 6,000 |

**Cause.** A handshake was aborted once 1,024 further sockets had been accepted, whether or not those were still pending. Every subflow counts as one, so on real paths that begins with fewer nodes.
An aborted bulk connection also closes its link.

**Fix.** Only unfinished handshakes count, and the limit has one more per light node.

**Cost.** With 4,092 light nodes a stranger can hold five times as many unauthenticated sockets, still within a quarter of the file descriptors.

**Tests.** `TestOnlyUnfinishedHandshakesAbortTheOldest` and `TestEveryLightNodeMayHaveAPendingHandshake`.
