# Segments and the send window

**Problem.** A lab sent to all its receivers at once, and learned of progress only by whole chunks. A slow uplink, a large model and stalled receivers looked alike, and the answer to each was further copies.
That [lost all updates at 3B parameters](bugs/bug-large-updates-rejected.md), and single ones at 1 Mbit/s. Figures are simulated, with one seed, unless they say otherwise.

## The unit of transfer

| Option | Verdict |
|---|---|
| Request whole chunks, and stream them in segments | Not built. Windows, timeouts and hedging would act on 50 MB, and a dripping holder would need a new rule |
| More than 64 chunks | Not built. Announcements and every scan would grow with the model |
| **Announce chunks; request, send and verify segments of at most 256 KiB** | Built. At 40M parameters a chunk is one segment, as before |
| Announce segments too | Not built. A holder forwards a chunk once it is complete, which costs one chunk's time per hop: 2.4 MB for an update of 141 MB |

Small updates got chunks of 32 KiB instead of 256 KiB. An update above 2 MB thus has at least 33 segments, and one that ends within half a period shows one at least every 1/66 of the period.

## The window

Connections share an uplink equally, so k busy ones deliver nothing for k segment times. The window bounds k. Each variant ran on four cases: 60 labs behind downlinks at a third of the need,
which accept 14 updates without a window; 1% loss at 300 ms, whose first round takes 21 s; and a model of one lab at 2.5 Mbit/s, with and without stalled receivers.

| Variant | Result |
|---|---|
| One second of the measured rate in flight | 7 to 10 of the 14 updates, and 35 to 40 s under loss. A latency above 1 s kept it from growing, whatever its cause |
| Try four more receivers at once after a silence | 2.0 copies at 2.5 Mbit/s: each false stall made the next pause longer |
| Start with four segments | 1.8 copies in the first upload at 2.5 Mbit/s |
| A stall timeout of at most 3/4 of the straggler timeout | 1.7 to 1.9 copies in every round, by the same feedback |
| The rate from each segment's latency and the load at its send | Pauses of 5 s. Staggered segments overstate the rate, and the maximum kept that |
| **Twice the bytes confirmed per second since the link was last idle; a stall timeout that counts the busy connections** | 14 updates, 23 s, and 1.02 copies with pauses of 1.7 s |

A receiver that confirms early can enlarge the window, which gives the behaviour without one. One that holds many segments counts with no more than the others.
The window replaced a second one for forwarding, the pause of forwarding on a congested uplink, and the test for a fast uplink. The own payload simply goes first.

Two changes to the assignment mattered as much:

- **The first request claims a chunk.** Offering it to everyone then costs no bytes. Withdrawing the holders' offers whenever a temporary neighbour opened lost 3 of the 14 updates.
- **Labs relieve slow holders by the current rate.** With uplinks of 7 Mbit/s that had happened by accident, through timeouts of large chunks. Segments took a round from 110 to 144 s, and the rule to 100 s.

## Results

50 labs and 10 full nodes, on three seeds each. Every run accepts all 50 updates, and a holder receives 22 updates' worth of bytes where it needs 20.

| Parameters; the labs' links | Copies that the median and the busiest lab send | Before, one seed |
|---|---|---|
| 3B; 100 Mbit/s | 1.01; 1.07 | 3.3; 7.5, and 0 accepted |
| 3B; 1 Gbit/s | 1.01; 1.23 | |
| 8B; 100 Mbit/s | 1.01; 1.11 | 8.3; 16, and 30 accepted |
| 8B; 1 Gbit/s | 1.02; 1.16 | |

**The busiest lab has since risen above the target of 1.25 copies.** Three seeds of each row at 18f0f9b2 accept all 50 updates, and the median lab sends at most 1.03 copies. The busiest sends 1.16 to 1.37 at 100 Mbit/s,
and 1.34 to 2.00 at 1 Gbit/s. At 7d46e877 two seeds of the second row gave 1.59 and 1.38. The cause is not traced.

In the last row the model reaches the light nodes 168 s after the deadline, because ten uplinks serve 40 aggregates of 4 GB.

Round 1 of `sync/ordinary-day` took 27.5 s before, and 27.6 s with segments, in 108 and 111 CPU-seconds. The window took it from 29.7 to 29.8 s, at a commit with other changes.
The simulator's cost of the 8B case rose from 90 to about 160 CPU-seconds, on a loaded machine. Under 1% loss an upload at 20 Mbit/s takes 13 to 17 s instead of 9 to 11 s.

On real processes with emulated links, one run each: labs with 1 and 1.5 Mbit/s had all three updates of 4M parameters accepted, with at most 1.02 copies.
At 50M parameters and 20 Mbit/s no update was lost when two of seven full nodes froze 11 s before the deadline, with 1.46 copies in that round.

## Spare pieces

With 150 labs and 16 full nodes, ten times the model costs a lab 10 times the bytes, but the busiest holder 17.4 times. The cause is deliberate: where substitutes for f holders would need over 36 s,
every node [fetches their pieces in advance](bugs/bug-substitution-exceeds-grace.md).

| 400M parameters | Received by the busiest holder | Against 40M | Sync time of round 2 |
|---|---|---|---|
| With spare pieces | 15.7 GB | 17.4 times | 160 s |
| Without | 9.4 GB | 10.4 times | 161 s |

They stay. They use idle links, and without them f holders that freeze at the deadline cost updates, because their substitutes need longer than the grace period.
They start where a third of a round's bytes takes 36 s at 75% of a holder's link: about 10 GB per round at 1 Gbit/s on a fixed ring.
