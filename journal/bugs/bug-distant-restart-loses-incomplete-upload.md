# A distant lab that restarts in mid-upload loses its update

Status: fixed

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

**Fix.** The key check itself shows a full node that the lab is back, four round trips before its link does. The update's timeout then starts again when the lab can have its links, 2.4 s later.
That happens once per round. In a backoff, the outage and the setup do not count as a hold.

Simulated, with 1 s of downtime at eight moments around the deadline. Cells give the lost updates at 200 and at 300 ms.

| Rule | Light lab; 4 full nodes | Light lab; 22 | Full node; 22 |
|---|---|---|---|
| Before | 0, 8 | 4, 7 | 7, 8 |
| The timeout starts again after the setup | 0, 0 | 0, 0 | 0, 1 |
| **And the node reports that as progress** | 0, 0 | 0, 0 | 0, 0 |

**Wrong guess:** that one further timeout from the key check suffices. At 1 Mbit/s the first segment came 2.2 s after the link, and 3 of 8 updates were still lost.
A full node's key check reaches only its gossip neighbours, and the others were a quorum, hence the report.

**Cost.** None in a round in which a lab fails for good, or withholds its update. A faulty lab that calls can add 5.4 s, which is less than it can add by [dripping](../long-holds.md).

**Tests.** `TestDistantLabThatRestartsAtTheClosingCompletesItsUpload` and `TestDistantFullNodeThatRestartsAtTheClosingCompletesItsUpload`.
