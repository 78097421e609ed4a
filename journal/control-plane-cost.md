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

## At 600 full nodes

`scenarios/agreement/600.toml` on a quiet machine of 32 cores, round 2, three alternating runs each. The sync time is the p99, and the others are medians over the nodes.

| Version | Sync time, s | CPU, s | Control MB | Events | Gossip messages |
|---|---|---|---|---|---|
| 0.2.0 | 5.9, 5.9, 7.0 | 0.64 to 0.73 | 1.18 | 2,900 | 1,200 |
| No progress notes for a short transfer, and the cheaper computations below | 12.0, 13.5, 13.6 | 1.00 to 1.08 | 2.1 to 2.3 | 4,600 to 5,100 | 2,500 |
| **And overload from a lag of 10 ms** | 10.8, 12.5, 15.7 | 0.92 to 1.16 | 1.9 to 2.1 | 3,900 to 4,500 | 2,250 |
| From 2 ms instead, with about three times the factors | 10.6, 10.7, 12.2 | 0.88 to 0.96 | 1.7 | 3,800 | 1,550 |

The host was busy during the runs of 15.7 and 12.2 s. The nodes lag by only 10 to 18 ms, and the rules had ignored a lag below one tick of 20 ms. The last row is not kept: a
node that is merely busy would add 24 ms to each hop of the vote at a lag of 5 ms, and separate machines were not available to measure that.

The final code ran on a contended host: 15.4, 15.7 and 25.0 s, 1.17 to 1.44 CPU-s and 2.1 to 2.5 MB, against 7.2, 7.7 and 8.2 s, 0.70 to 0.75 CPU-s and 1.17 MB for 0.2.0. **So the sync time is still
twice that of 0.2.0, as in 0.3.0.** Only the control bytes have clearly fallen, from 2.8 MB.

**The last row bounds what pacing can gain.** It has 6.3 events per creator, where 6 is the least, and still takes 1.8 times as long as 0.2.0. That release audits before the last publish, and has
no deadline events, closed notes or keys. A profile of 200 nodes after round 1 is flat:

| Work | Share | Remark |
|---|---|---|
| Sockets, TLS and the scheduler | 27% | About 40 µs per message |
| Signatures | 20% | 34 µs alone, 23 µs in batches of 16 or 64, 18 µs in 512. Larger batches gain little |
| Audit | 12% | |
| Allocation and collection | 15% | Partly within the other rows |
| Admission and voting | 5% | It grows with n²: 27% of a 600-node simulation, which verifies no signature |

| Change | Gain by itself |
|---|---|
| Progress notes only if the transfer is long | They were 6 of 17 items per creator, at 300 simulated nodes |
| Shortest paths by Bellman-Ford on dense link delays, instead of Dijkstra with `container/heap` | They were 4 to 13% of a 600-node simulation |
| The audit quantizes its residuals without an `Encoder` | It was 16% of all allocated bytes, and 3% of the CPU time |
| Dense rows of first-branch events, and a fast path for approvals of all candidates | `BenchmarkRound` at 600: 1.21 to 1.05 s of samples outside signatures, in one pair of runs |
| Verdict batches 8 times as sensitive to the lag, with the same for repairs | 200 nodes on five cores, one pair: 1,527 to 1,282 events, 0.34 to 0.28 CPU-s |

**Failed:** that sensitivity for repairs. One late tick then delayed the repair of a forged event by a second. **Not built:** an Ed25519 verifier for AVX-512 IFMA, which by arithmetic takes
about 3 µs per signature and so a sixth of the CPU time. It would be cryptographic code of our own, for some CPUs.

The simulator cannot tune these rules: the lag comes from processes that share cores, which it does not model.

## Messages and the collector

The host withheld 50 to 65% of the CPU time during these runs, which roughly doubled every process's CPU time. A trace of 100 nodes with tiny updates had, per node and round, at least 720 gossip messages, of which
305 carried an event, and 270 messages of dispersal. The kernel took 39% of the busy samples, and the runtime's monitor thread with its context switches about a third of that.

Three networks of 50 nodes ran at once on 6 cores, each with one change, for four rounds after the first. Each row is one run, so a difference below about 10% may be noise.

| Change | Median CPU seconds per round, without; with | Kept |
|---|---|---|
| `GOGC` 250 instead of 100 for small models, and no heap sampling | 0.66; 0.60, for 7 MB more RSS | Yes |
| The WAL writes unsynced records only at a sync or at 64 KiB | 0.66; 0.69 | No |
| The lag lengthens the tick 8 times instead of 3, and the steps of dispersal too | 0.47; 0.43 | Yes |
| Under overload, key announcements wait for other output, and all announcements are rarer | 0.47; 0.42 | Yes |

**The gains did not add up.** `scenarios/agreement/600.toml` with 100 nodes on 6 cores, three alternating runs each. The later version also has a smaller audit and other changes.

| Version | CPU seconds in round 2 | Sync time, s | CPU seconds of the whole run | RSS |
|---|---|---|---|---|
| 0.4.0 | 0.62, 0.63, 0.60 | 8.4, 10.6, 8.5 | 123, 127, 127 | 40 MB |
| With the three changes | 0.60, 0.57, 0.59 | 9.4, 9.5, 10.9 | 111, 110, 125 | 51 MB |

That is 5% less CPU time in round 2, and no shorter sync time. Halving it needs fewer messages by design, such as chunks that are pushed to their planned holders. Clock samples already use existing links.
TLS handshakes were 10% of a profile that includes the start; their share in later rounds was not measured.

**At 600 nodes the gain is larger.** The same scenario on a quiet machine of 32 cores, round 2, three alternating runs each. The later version again includes all other changes since 0.4.0.

| Version | CPU seconds | Sync time, s | Control MB | RSS |
|---|---|---|---|---|
| 0.4.0 | 1.15, 1.25, 1.21 | 17.4, 19.9, 18.8 | 1.9 to 2.0 | 70 MB |
| With the three changes | 0.98, 0.87, 0.86 | 12.7, 12.6, 11.3 | 1.7 to 1.9 | 106 MB |

The targets of 0.6 and 8 s are missed.

**The longer tick was withdrawn.** The real runs above added 8 times the excess lag to an overloaded node's tick. With that factor, seed 11 of `TestSaturatedSeedsLoseNoTimelyUpdate` lost three updates, so it is 3 again.
The seed had passed with 8 before unrelated changes, so its margin is small with either. The real runs were not repeated.

## Registrations and anomalies

**Registrations.** Each `Ready` of consensus looked up the registration of every lab that had named a session in the round, in case it withdrew an absence. That was 20% of the profile of 300 simulated full nodes
over two rounds, or 65 ms per node, and is now below 0.5%. Labs register in the round in which they start, so later rounds gain nothing. Real runs of 600 nodes were not repeated.

**Round 2 understates the steady state.** `model.ComputeAnomalies` compares every update with those of all labs in up to 8 earlier rounds, of which round 2 has none yet. It was 10% of the CPU time of
60 real nodes over six rounds. With 600 labs and a full history, `BenchmarkComputeAnomalies` takes 0.34 s on three cores. It runs after the model is certified, so it costs CPU time and no sync time. It is unchanged.

The rest of those six rounds is as flat as before: system calls 18%, signatures 9%, allocation 8%, the scheduler 7% and TLS handshakes 6%. In a round of 60 nodes under `frame`, a node sent 2,500 control messages of dispersal and 900
announcements of results. Batching those by the lag was not tried.
