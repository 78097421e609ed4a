# A distant lab that restarts in mid-upload loses its update

Status: open

**Found by** a model-run tester, on real processes with kernel TCP.

**Symptom.** A light lab is killed at the deadline and starts 1 s later, as under the systemd unit. At a round trip of 200 ms it is connected after 2.4 s, and 3 of 3 updates are accepted.
At 260 and 300 ms it needs 3.1 to 3.4 s, and 6 of 6 are rejected. Since the [key shares](../key-shares.md) that needs an incomplete upload: with a complete one, 3 of 3 were accepted at 300 ms.

**Cause.** The key check and the link each need TCP, TLS and a hello, one after the other. That makes about 8 round trips, and `straggler_timeout` is 3 s.

**Tried.** [Ending the check at a quorum](bug-key-check-delays-restarted-light-node.md) removes the waits for faulty nodes, but no round trip. The figures above include it.

| Option, not built | Obstacle |
|---|---|
| Dial during the check | The link replaces that of the process for which the check looks |
| Send a call before the acceptor's hello | It saves one round trip, which is too little at 300 ms |
| Finish the link's TCP and TLS during the check, and hold back its hello | It saves two. The transport and the simulator need a further state of a link |
| A default `straggler_timeout` of 4 s | Every round in which an upload ends for good takes a second longer |

**Tests.** `TestDistantLabThatRestartsAtTheClosingCompletesItsUpload` is expected to fail. `TestNearLabThatRestartsAtTheClosingCompletesItsUpload` is its control.
