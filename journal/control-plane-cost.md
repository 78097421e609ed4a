# The cost of the control plane

**Problem.** With tiny updates on one saturated machine, 0.3.0 takes twice as long as 0.2.0. With 150 full nodes on four cores, per node and round:

| Version | Sync time, p99 | CPU | Control bytes | Events |
|---|---|---|---|---|
| 0.2.0 | 2.6 to 2.9 s | 0.23 to 0.25 s | 257 to 277 kB | 730 to 800 |
| 0.3.0 | 4.9 to 5.2 s | 0.28 to 0.30 s | 459 to 467 kB | 1,200 to 1,220 |

## Roofline

On saturated cores the sync time is the CPU time after the last publish, times the nodes per core: 72 ms in 0.2.0 and 135 ms in 0.3.0.

| Work after the last publish, 150 full nodes | Least amount | CPU |
|---|---|---|
| Signatures: 5 events, a closed note, and for a quorum the decision and the model note's two | 1,200 at 23 µs | 28 ms |
| Admission | 750 at 12 µs | 9 ms |
| Messages: 7 disseminations of 3 hops to 12 neighbours | 250 at about 60 µs | 15 ms |
| The audit, which sealing moves behind the closing | 150 updates | 27 ms |

That is 79 ms, so a sealed round cannot reach 0.2.0 without a cheaper audit or fewer signatures per creator. The rest of the profile is flat: signatures are 15%, system calls 17%, allocation and collection 16%.

## Changes

Other processes changed the machine's speed by up to 30% within minutes. So two networks of 100 nodes ran at the same time, on two cores each. Trust the counts more than the times.

| Change | Gain by itself |
|---|---|
| Overdue keys are requested, not pushed after one interval | 67 to 20 kB of keys per node, at 150 nodes |
| The lag lengthens the gap between events with verdicts | 511 to 405 such events; the longer repair timeout was on too |
| It also lengthens the batch | 405 to 239 |
| It lengthens the repair timeout 12 times instead of 3 | 145 to 33 and 42 duplicates; 313 to 282 kB |
| The three together | Sync time 8.7 and 9.3 to 7.4 and 7.6 s; 375 to 282 kB; CPU 0.33 to 0.30 s |
| Announcements alone go to 4 neighbours per interval | 885 to about 700 messages; CPU 0.32 to 0.30 s |
| Link notes only after a fall, or every eighth round | **None in the first three rounds,** in which the estimates still fall. On steady links 7 of 8 notes go |

Protocol version 3 also adds work: a closed note per creator, a second signature per model note, and a clock sample per second. The net result, in one pair of runs:

| 100 full nodes on two cores | Sync time | CPU | Control bytes |
|---|---|---|---|
| 0.3.0 | 6.6, 7.3 s | 0.27, 0.29 s | 348 kB |
| Now | 7.7, 7.7 s | 0.30 s | 289, 296 kB |
| 0.2.0, in another pair | 3.3, 3.4 s | 0.20, 0.26 s | 184, 240 kB |

So the bytes fell by a sixth and the time did not. **Wrong guess:** that events are what a saturated network waits for. A quarter fewer events saved a tenth of the CPU time.
The next steps are the audit's fixed cost per update, the 600 messages per round that announce and request chunks, and closed notes from only half of the creators.

## Finality

With 600 full nodes on separate machines and round trips of 100 to 250 ms, the certificate followed the cuts by 1.6 to 1.8 s, also in an empty round. One dissemination to a quorum took 0.42 s
there, so three take 1.3 s before any CPU time or fsync. Evaluating the cuts adds 85 ms per node.

| Change | Gain by itself |
|---|---|
| A quarter of the tick from the cut to the certificate | Simulated: 0.92 to 0.83 s with 600 nodes at three sites and free computation; 0.92 to 0.86 s with 300 nodes and CPU time charged. No change on saturated cores |
| A lost link is reported at once, not in the node's turn | Not measured. That run had 43 nodes down, and trees still led through them |

Release 0.3.0 has 0.77 s in the first of those simulations. The announcements are not the cause of the difference, and I did not find it. To go below three disseminations of three hops needs
about 28 neighbours, or forwarding a witness before its parents have arrived.
