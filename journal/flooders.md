# Remembering flooders

## Problem

A full node's budgets for a neighbour began anew in each round. So f flooders [multiplied every round's time](bugs/bug-floods-on-saturated-cores.md) on saturated cores, for as long as they liked.

## Options

All three ways to remember them use the formula of bans, suspend at most f peers, and release them when a round lacks a quorum.

Each row is one run of three rounds on real processes: 64 full nodes, of which 21 run `repeat_messages`, a period of 1 minute, `--scale 64`, `GOMAXPROCS=1`, and publishes 1.5 to 4.5 s before the deadline.
The 43 honest nodes share 2 cores of a busy machine. A cell has the sync times, and the lost ones of 129 honest updates.

| Option | Flooders on a third core | Flooders on the same 2 cores |
|---|---|---|
| No memory | 32, 44, 36 s; 3 | 48, 66, 49 s; 1 |
| No gossip from the next round on (commit "Suspend the gossip of flooders in later rounds") | Not run | 44, 45, 69 s; 4 |
| No gossip, at once | 37, 27, 34 s; 6 | Not run |
| **No link and no call, at once** | 30, 20, 13 s; 2 | 26, 84, 32 s; 20 |

**The wrong guess** was that refusing gossip suffices, and that it is cheaper than closing links, which causes TLS handshakes. The flooder also sends calls and messages on every other channel.

**The choice is a trade-off.** With a core of their own, as real attackers have, the flooders' effect shrinks from round to round, and an honest node's median CPU time falls from 2.8 to 1.4 s per round.
On shared cores the same option was the worst. A flooder that is cut off dials every full node in turn and floods each new neighbour, probably with CPU time that it takes from the honest nodes; that was not profiled.
In the round of 84 s the vote stalled, which released the flooders.

**A refused hello stays unanswered** until the handshake times out, so that a suspended peer redials less often. The gain of that alone was not measured.

**Only base neighbours count towards "too many flood".** That rule protects an overloaded node, which requests duplicates from its base neighbours. Counting all peers would let rotating flooders switch the suspension off.

## Two flaws of the first version

**A release lasted for the whole round.** Two idle seconds without a quorum cause it, and with f flooders every honest node is needed. On saturated cores all 43 honest nodes released the flooders in round 1 of each run,
and dispersal then relied on them as holders again. Now a peer that offends again after its release is suspended again, until the round is overdue. The price is that a network which needs a flooder's vote, beyond the fault bound, waits until then.

The runs below have the scenario above, on shared cores of a host that withheld a fifth to two fifths of the CPU time. They are too few and too noisy to show a gain. No honest node suspended another in any of them.

| After a release | Sync times | Lost of 129 |
|---|---|---|
| No suspension | Round 1 had no decision after 90 s, and the run ended | |
| **Suspended again** | 60 s, 145 s, and over 60 s | 36 |
| The same | 70, 33, 36 s | 10 |

**Faulty creators could make a correct relay a flooder.** They give a node short notes, and its neighbour long ones with the same sequence numbers. The neighbour's copies are duplicates, and only the short notes have raised its budget.
At 150 full nodes that exceeded the threshold, if one neighbour relays all 49 streams; at 100 it did not. A note that is not admitted is now charged at the length of the held one, up to twice the bytes of f full streams per neighbour.
Treating conflicting notes as a fork would let one member switch the suspension off without a ban. A larger burst would be available to every flooder.

## A lower limit on events

A limit of 192 events per chain instead of 792 might have made the admission class of flooding creators unnecessary. One simulated seed: 64 full nodes at 2% of the CPU speed, of which 21 emit all but 32 of their valid events,
steadily in round 1 and in one burst in round 2. No variant lost an update.

| Variant | Steady: sync time; events | Burst: the same |
|---|---|---|
| **792, with the class** | 5.8 s; 4,513 | 5.4 s; 1,366 |
| 192, with the class | 4.1 s; 3,979 | 5.0 s; 1,215 |
| 192, without it | 3.5 s; 3,977 | 6.1 s; 3,040 |

The class still keeps three fifths of a burst out of the DAG, so it is not void. The lower limit leaves an honest node about 80 events for headers per round, and cannot express the load test of 3 events per second. Both stay as they were.
