# Scaling out to 600 full nodes

**Problem.** In 0.2.0 a full node received a third of all bytes however many there were, so 600 full nodes were no faster than 45.

`docs/performance.md` has the method. Its real runs are of commit 323d90f. The ordinary day on one machine and the simulated one at 600 are of 65fcf45; the latter had taken 12.3 s at 59d49de, and its busiest node now receives 1.65 GB; the other simulations at 600 are of
d5f89ef (`censor`: 77a38b6), and those at 150 of 22a43c0.

## Against the targets

| Case, seconds | 150 full nodes, full / light | Target | 600 full nodes | Target |
|---|---|---|---|---|
| No faults | 18.3 / **19.9** | 19 | 8.6, 8.9, **9.3** | 9 |
| Ordinary day | **34.2 / 36.7** at true size | 28 | **15.7, 16.1, 17.0** | 14 |
| 30% frozen | 36.7 / 38.2 | 43 | 18.1 | 24 |
| f censors | 41.1 / 42.2 | 45 | 23.6 | 26 |
| f wrong attesters | **47.0 / 48.5** | 45 | **28.0** | 26 |
| A third of the labs cheat | 17.1 / 18.2 | 30 | 9.3 | 18 |

Release 0.2.0 ran alternately with the no-fault runs, and took 34.2, 33.8 and 32.3 s: 3.8 times as long by the medians, and 3.5 times in the least
favourable pair. Its timers grow with the round period, which was 199 to 291 s here. Against its earlier 30.1 s at one site and 120 s, the factor is 3.2 to 3.5.

Finality misses 1.2 s (1.1 to 2.1 s; 1.4 s with 1,000 labs), and control traffic misses 4 MB (5.0 to 5.3 MB). The CPU time of one of 45 full nodes misses 20 s
(34 to 43 s), and is above the 30 s of 0.2.0. At 600 it was measured only scaled. In the simulator the busiest of 1,000 full nodes, with 1,000 updates, received
1.13 GB against 1.00 GB at 600; the medians differ by a factor of 1.16.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| Drawn holders | Bytes at the median of 600 nodes, times 16 | 3.2 GB | 1.0 GB |
| The overlapped tail (`overlapped-tail.md`) | Decision to model, p99, real | 2.5 to 2.9 s | 0.2 s |
| Completing mostly stored stripes | Simulated ordinary day at 600; the builds also differ in gossip ticks | 13.8 s | 12.6 s |
| Batched socket reads | `BenchmarkBulkThroughput` on one thread, three alternating runs | 436 to 583 MB/s | 484 to 552 MB/s, within the noise |
| Allocating the chunk file while idle | CPU time of a first round, among 150 nodes, that precedes the transfer | 0 | 10 s; not timed alone |

A first real run, on 480 cores with emulated round trips that also applied within a site, took 10.5 s without faults, 17.8 s on the ordinary day and 29.5 s with censors.
Its profile led to cached endorsement counts, fewer late ticks, and verifiers that configs share. Checking one roster change had cost 0.6 CPU-seconds per node.
The setups differ, so the gain of those three is unknown.

## Where the time goes

On the ordinary day the cut comes 13.1 s after the last publish, the decision 2.0 to 2.8 s later, and the model within another 0.5 s. The links are saturated
until about 9 s in the simulator: 10% of dead or slow nodes raise the depth from 39 to 68, because the threshold grows with it. Real nodes cut about 2 s later than simulated ones.
They verify 8,000 events on about one core each; we did not show that this is the cause.

At true size, two of 150 nodes spent 31% of their CPU time writing the chunk file, over half of that before the transfer. SHA-256, aggregation and audit took 6 to 7% each, and the
event loop 10%. The model came 5.3 s after the decision, against 1.0 s in the simulator, which `overlapped-tail.md` explains in part.

Next: reserve the file for the stripes that a node takes on beyond its sure ones; audit a piece when it arrives instead of reading it back; send fewer, smaller endorsement events;
verify signatures off the event loop; and start on further stripes at the first conflicting attestation.

## A failed run: three events per second on 240 cores

With 20 nodes on each VM of 8 cores, `wide-area/forced-rate --seed 924` lost 38 of 599 honest updates, all on two VMs. Their logs showed a defect. A node short of CPU requests items that
are already in its queue, and then refused its honest neighbours for the duplicates, 419 times on one VM. The receiver's budget now excuses each item twice, which is what a sender may resend.

The same run with that fix refused no neighbour, **and still lost 24 updates**. So the refusals were not the whole cause: as many nodes never cut, and one received 410 MB of control
traffic against a median of 91 MB. On 600 cores the scenario passes, also without the fix.

A node with a backlog now requests no repairs, and reveals its key once the queued events prove the closing (`dissemination.md`). At 876450e the same seed on 30 such VMs accepted 599 of 599, in one run.
The busiest node received 182 MB of control traffic. The VMs were others, and their speeds differ. A node with under 2.5% of a core still loses its update in a local run.

## Rejected designs

These were judged by calculation or by a coarse model, and not built.

| Design | Why not |
|---|---|
| Homomorphic commitments | `homomorphic-commitment.md` |
| Reed-Solomon shares that nodes add up | A 3-bit value needs a 13-bit symbol, and each lab a range proof over 40M values. It would save about 3 s, and lose the clipped mean |
| A seed that anyone may grind, with 80 security bits | It needs no tickets, but 55 holders instead of 39 |
| A quarter of the model every 30 s | It changes what a round is, and saved only 1 to 4% of the training steps |
| 128 stripes | It gains 0 to 1.6 s, and stripe sets no longer fit one word |
| Light nodes as holders | 39 holders on links of 100 Mbit/s need 29 s |

## 600 full nodes on one machine

On 30 cores, with tmpfs and `GOMAXPROCS=1`, the scenarios `600-equivocate`, `600-pause`, `600-partition`, `600-split-votes` and `600-fork` of `scenarios/agreement` pass at 5155ca0.
`600-fork-bomb` was stopped after 4 minutes and `600-event-flood` after 2, both without a verdict. At 876450e both pass on 120 cores each, with 401 of 401 honest updates. Release 0.2.0 needed 80 cores for its Byzantine runs.
