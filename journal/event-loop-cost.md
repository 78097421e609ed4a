# The cost of the event loop

**Problem.** On separate machines the event loop took 21% of a node's CPU time at true size, on one thread. With tiny updates, 600 nodes on one machine need 0.9 CPU-seconds each and 11 s, against targets of 0.6 and 8 s.

## Where the time goes

`scenarios/agreement/600.toml` on 32 cores, round 2 of the median run, in seconds after the last publish. All cores are busy throughout, so the last nodes are those that waited longest for one.

| Step | 50% | 90% | Last |
|---|---|---|---|
| Closing | 0.7 | 0.9 | 2.0 |
| Pieces audited | 2.6 | 3.1 | 4.4 |
| Cut | 3.0 | 3.3 | 3.8 |
| Table and result held | 7.7 | 8.3 | 10.7 |
| Model | 9.6 | 10.6 | 11.6 |

**The limit is about 6 s.** That is 0.3 CPU-seconds per node, projected from benchmarks on one warm core: about 7,800 signatures at 15 µs, 60 ms of admission and votes, 30 ms of aggregation,
and 2,250 gossip messages at 40 µs. The audit and dispersal come on top. No profile of this run exists; those of 60 real nodes and of the simulator are flat.

## Changes

Shares are of the simulator's samples, one run each.

| Change | Gain by itself |
|---|---|
| `IsLost` reads a count that link notes maintain | It was 3.1% of `600-ordinary-day` |
| `IsPending` compares bytes instead of using reflection | It was 2.1% |
| Registrations that an event already carries are skipped | They were 9.6% of `600-three-failures` |
| Simulated nodes share a chain's accumulated verdicts | 3.1 of 14.6 GB. That scenario had not finished after 8 minutes, most of them at its memory limit |
| Endorsements are counted only for open slots, up to the last useful rank | **None shown:** 26 s before and 27 s after, while the sets doubled in length for the session slots. The earlier end of the search was not timed |
| One event carries all unseen registrations | 1,768 to 1,320 events in round 1 of 200 slow simulated nodes. 600 real nodes had 7,700 to 9,000, and were not run again |
| A known forker is replaced as a holder at once | `fork_bomb` at 100 simulated nodes: 11.3 and 11.7 s to 10.1 and 10.5 s |

| Three alternating runs of 600 real nodes, round 2 | Sync time, s | CPU seconds |
|---|---|---|
| Before | 11.8, 11.6, 10.9 | 0.93, 0.92, 0.87 |
| After, with all other changes of that time | 13.5, 11.3, 10.4 | 1.02, 0.85, 0.81 |

So **the targets are missed, and no gain is shown.** `600-ordinary-day` simulates in 118 instead of 139 s on 5 cores. Most of the fall from 12 minutes is due to a faster host.

**Failed:** local slice headers in `resolveParents` (0.73 to 0.71 s); also replacing the holders whose events wait for a fetch (under 0.3 s); [a vector verifier](signature-checks.md).

**What stands in the way.** Each creator signs 13 times per round, and each of its two witnesses names up to 600 parents, whose hashes take 19 kB. Halving the cost needs fewer of those by design.

## The votes of the cuts

On separate machines the decision followed the cuts by 3.2 to 3.5 s under load, and by 1.2 s in an empty round. The nodes' fsyncs show one wave: confirms after about 1.5 s, and signatures 1.3 s later.
Five profiles have 0.6 to 0.7 CPU-seconds per round in `AddWitness`. The cuts are nearly simultaneous, so none sees another, and every node counted 64 stripes for each of 570 cuts.
That runs on the event loop while the aggregation halves its speed, and a relay forwards a confirm only after it has evaluated all its cuts. The simulator does not charge this time.

Endorsements only accumulate, so the results for the least of all cuts' frontiers hold for each cut. A cut now counts only the pieces that are unendorsed there.
In one simulation each of `600-uneven-hosts`, `AddWitness` fell from 168 to 42 CPU-seconds. Half of the rest counts approvals. The gain on real hosts was not measured.

## Three failures together

| Simulation at true size, one seed, 5 cores | Sync time | Timely honest updates | Wall time; memory |
|---|---|---|---|
| `600-three-failures`, without the event rate | 25.3 s | 197 of 197 | 4.6 minutes; 20 GB |
| `300-three-failures`, with 3 events per second | 22.9 s | 97 of 97 | 7.9 minutes; 20 GB |

The first row included a faster search for substitutes. The second first found [a bug](bugs/bug-returning-node-suspends-correct-neighbor.md). In neither do enough updates remain for a step.
With the event rate, 600 nodes admit 150 million events, at about 200 bytes each. One real node takes 9 CPU-seconds and 113 MB for its 216,000 (`BenchmarkRound`).
