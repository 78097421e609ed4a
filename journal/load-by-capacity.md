# Load by capacity, and the ordinary day

**Problem.** Every full node held the same share whatever its link, so 10 full nodes on mixed links accepted 56% of all updates. On a drawn ring a tenth of absent
or slow nodes added half to the busiest holder's bytes. Overloaded nodes took each other for lagging and fetched more, and a freeze after the keys were out
made the median node fetch 7.7 GB instead of 3.2.

Times are the p99 sync time in seconds. Simulated figures are one seed each, at true size. The simulator gained CPU time, slow start and mistaken refusals between
0.3.0 and these runs, which made it slower, and the choice of sources changed at the same time (`payload-transfer.md`).

## Results

| Simulated | 0.3.0 | Now | Target |
|---|---|---|---|
| Ordinary day at 600, long offline | | **8.35**, 0.94 GB | 8, 1.0 GB |
| `600-ordinary-day` | 17.3 with a real malformed piece | **10.6** | 9 |
| `150-ordinary-day` | 26.0 | **22.8** | 22 |
| `sync/ordinary-day`, round 1 | 29.4 | 28.1 | 29 |
| Mixed links, publish to model: 10, 45, 150 full nodes | 70 to 86; 54; 37 | **48.2**, 31.5, 34.0 | 47, 35, 35 |
| At half those rates, as advised: 10, 45 | 25 and 50% accepted at the last second | 77 and **92**; **62** and **69**; all accepted | 80, 55 |
| 14 of 45 freeze after the keys are out | 50 | **32.0**; 28.1 on full nodes | 30 |
| That on mixed links | 68% accepted | All, 55.8 | 99% |
| `600-freeze` | 17.5 | **19.5** | 15 |
| `150-wrong-results` | 45.8 | 44.4 | |

The runs at 600 and 150 had their updates in round 1. In all but the first and third rows, and in the tables below, labs published 1.25 s closer to the deadline than in 0.3.0, and two of 600 were late. The first row was given the table of its reference round;
`scale/600-steady-day` plays that round too.

| Real processes on 32 cores, 150 labs, period 60 s, three alternating runs | 5a2b924 | Now |
|---|---|---|
| Ordinary day, 45 full nodes on mixed links; a quarter of the size and an eighth of the rates | 31.8, 31.2, 31.1; 140 of 141 | 16.9, 18.0, 18.5; all |
| Ordinary day, 150 full nodes; 1/16 of the size and 1/32 of the rates | 15.3, 14.7, 14.4 | 11.9, 12.2, 12.2 |

Those runs precede the last row of the next table.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Orders by capacity | Mixed links, 45 | 54 | 41.3; 31.5 with the new choice of sources |
| Tighter bound, slow nodes exempt, malformed pieces resolved | 600; 150 | 17.3; 26.0 | 11.5; 24.7 |
| Absent nodes exempt too | 600 | 12.6 | 9.1 |
| A quarter of a stripe at most while the network is busy | Median bytes at 150; at 600 | 2.83; 1.31 GB | 2.43; 0.90 GB |
| | Sync time at 150; at 600 | 24.7; 11.5 | 23.6; **12.6** |
| Exact substitutes for attesters | Freeze after the keys | 50 | 36.4 |
| A holder that stops lags | The same | 36.4 | **37.4**; on full nodes 36.3 and 33.3 |
| Balanced substitutes on a fixed ring | The same; `sync/ordinary-day` | 37.4; 28.7 | 32.0; 28.1 |
| Home stripe at a lower priority on the busiest nodes | 600, long offline | 9.0 | **9.1** |
| Home stripe after the last held piece, and refusing holders replaced at once | 600, long offline; sudden; 150 | 9.1; 12.6; 23.4 | 8.2; 10.6; 22.6 |

**Wrong guesses.** A lower priority for the home stripe gained nothing: its requests queued ahead of the last held chunks, and at the least depth the round waits
for the slowest of 540 holders. The limit on substitution cost 1.1 s at 600, because the waste had hidden that a holder whose audit errs never endorses that update.

## Timeline at 600, long offline

| Median node; the last publish is at -0.3 | Time | Floor |
|---|---|---|
| Links are full | -1.9 | |
| Held pieces are stored; on the last node | 4.4; 5.3 | 4.0: five stripes |
| Half of the updates are resolved | 5.6 | |
| Withholders are refused; cut | 5.9; 6.2 | |
| Model certificate, p99 | 7.9 | |

With sudden failures the busiest node holds seven stripes, and has fetched most of its home stripe before it learns that. Its link is full until 7.6.
Seven stripes alone would give about 9.6 s, so 9 s needs fewer bytes or a shorter vote, which takes 1.7 s.

## Real processes at 600

On 75 VMs at 1/16 of the size, with a period of 54 s, the long-offline day took 10.3 s with 1.17 GB, and the sudden one 12.6 s. The simulator takes 8.7 s at that scale and period.
The vote takes 1.7 s in both, and the cut comes 1.5 s later on real nodes. About 160 of them fetched half a stripe or more beyond their share, which is what replacing two or three
slow holders costs. That points to the slowest of 540 hosts, for which unanimity waits, but no run had a timeline to show it. With 64 real nodes on one machine the cut was no later than simulated.

That comparison also showed that every step of the grace period restarted the delivery timeouts. One withholder then held a round of 24 s until its grace period ended.

## Options

| Option | Verdict |
|---|---|
| Any f+1 endorsers, without the majority of the first k | Not built. By calculation a forged piece that each probe misses with probability 0.1 then passes with 0.96 instead of 0.05 at 45. The capacity order does not need it |
| Exempt nodes keep their positions, and a set is enough with or without them | Two thresholds in every count, and stripes that start unevenly among the others: some nodes hold six instead of five. Exempt nodes go to the end of the one order instead. A node that returns is then idle for 48 rounds, as is a full node without a trainer, so at most a fifth are exempt for absence |
| Exempt what is below `link_mbit` | A third of the nodes at 900 Mbit/s would double the others' load. The cutoff minimizes the transfer time instead |
| Home stripes by `capacity / link_mbit` alone | A nominal rate far too high leaves one home stripe each. The reference is at most twice the median |
| No substitution until the median holder has caught up | Faulty labs can keep the median behind for ever. A budget replaced it |
| Substitution never beyond 2f+1 | With 4 of 10 undeclared slow links, six nodes idled for 40 s and a fifth of the updates was lost. The limit ends in the second half of the grace period |
| A quarter of the home stripe | It needs 256 chunks. Deferring the whole stripe on the busiest nodes gains as much, and leaves the audit as it is |
| Two fetch phases with a predicted table | Not built. The approvals now come with the last endorsements, so nothing is left to predict from |
| Refuse withholders before the others are resolved | It gains 0.3 s, and takes the slack from a lab whose first receivers are faulty |
| Less busy nodes add a reserve stripe, so that one holder may fail | No gain with two slow holders of 64: 12.7 s against 12.8 s over six simulated rounds. The reserve is complete only when the slow holders are. So a silent attester still costs a holder timeout and a stripe: 5.0 s at 45 |

## Other findings

A decided round whose holders and home nodes of one stripe are cut off completes from the labs, in 27 s with 40 full nodes (`TestDecidedRoundFetchesAStripeFromTheLabs`).
It needs every accepted lab to be reachable.

With the new thresholds, the drawn matrix accepts no `stripe_poison` or `partial_replay`, and 15 / 14% of `partial_replay:factor=0.7`, against 22 / 14%. On equal capacities the fixed ring is unchanged.

Attestations are indexed by root and creator. A flood of 128 from each of 199 nodes took 21 to 30 s of the event loop, and takes 1.7 s (`BenchmarkAttestationFlood`).
