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

## Flooders that stayed below the budget

The runs of this section have 112 real full nodes on 6 cores, of which 37 run `repeat_messages` on the same cores, with `--scale 64`, `GOMAXPROCS=1` and publishes 1.5 to 4.5 s before the deadline.
The host withheld about a quarter of the CPU time. Each row is one run of two rounds.

| Code | Period | Sync times, s | Lost of 150 | Pairs of an honest node and a flooder with a suspension, of 2,775 |
|---|---|---|---|---|
| No flood | 40 s | 14.9, 14 | 0 of 224 | |
| Before | 40 s | 48, 50 | 16 | 10 of 37 at the one node that was read |
| Too many calls are an offence, and a refused peer does not redial | 40 s | 80, 29 | 6 | 1,325 |
| **And 4 KiB/s and 256 KiB of free redundant gossip, instead of 64 KiB/s and 1 MiB** | 2 min | 16.3, 17 | 0 | 2,775, and no honest node |

The last row has the period of the target, which also gives the nodes more time to find the flooders and delays their release from 25 to 65 s. So it overstates the gain of the budget alone. None of these runs
has the [postponed deadline](bugs/bug-headers-late-on-saturated-hosts.md#fix).

**Where the time went.** The flooders took 37% of the CPU time, and an honest node 2.7 to 3.3 s per round instead of 1.0 to 1.3 s. Its profile was flat: sockets 20%, allocation 12%, TLS handshakes 9%, decoding gossip 4%, and
explanations 4 to 8%. It received 32 MB of control traffic instead of 0.8 MB.

**The cause** was that each of n full nodes gave a flooder the free budget. Together that was more than the flooder's uplink, so one that rotated through its neighbours was rarely suspended, and never by all.
Now every visit ends in a suspension. The 37 flooders were cut off after 110 s, which is their rate of rotation, and in round 2 an honest node received 0.8 MB again.

**Wrong guess:** that the calls dominate, because the adversary issues 64 per second and neighbour. The 16 slots for calls and its own full uplink let far fewer through, and counting them changed little.
The rule stays, because it bounds the work of a flooder that sends only calls. It is safe because a correct node now paces its queries.

**Rejected:** treating a message that repeats an item as invalid. It would end this adversary at its first message, and no flooder that sends distinct old items.

**Explanations were an amplifier.** One call decodes all refusals of the round on the event loop, and cost as much as one signature. It is now charged by its time.

**A smaller budget must still cover reconnections.** At 16 KiB per hello, a node that restarted 116 times in one round was suspended. The first hello of a link is now free.

## Event floods

The admission limit only slowed an event flood down. Honest events cite the flood and wait for its admission, the round stalls, and the stall raises the rate: 8,500 to 10,000 events entered each DAG of 112 nodes.
A node now suspends a neighbour whose own chain is longer than a correct one can be, and discards its unverified events.

76 simulated full nodes at `cpu_speed = 0.03`, of which 25 run `event_flood`, one seed. Round 1 has the burst. Without a flood, round 1 takes 5.1 s.

| Code | Sync times, s | Events |
|---|---|---|
| Before | 11.7, 10.5, 11.2 | 4,944; 1,677; 4,970 |
| A lead of over 192 events is an offence | 6.8, 7.8, 5.7 | 3,189; 533; 391 |

That version also kept a correct node from carrying headers beyond a lead of 64, so that faulty labs could not frame it. But a node that gets all headers must keep carrying them. So the **final rule** allows a lead of 160 events,
plus one per known header or evidence. It was not timed again.

**Limit.** A flooder that stays within that lead keeps its links, and only the admission limit applies. With 600 labs that covers a whole burst once most headers are known.
Real runs of this rule had under 2 of their 6 cores, and took 51 and 44 s with 76 nodes, without a lost update.
