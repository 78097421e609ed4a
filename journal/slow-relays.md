# Slow relays

**Problem.** On 600 real nodes the certificate followed the cut by 2.5 to 3.5 s, and by 1.3 s in a round without updates. A witness cites several hundred events, and a relay forwards it only once it has admitted all of them.
So each layer waited for the slowest tree path, and then for a repair, at each hop.

The nodes' own statistics show it. These are medians of one run on 75 shared hosts, scaled by 16, in seconds after a node's cut:

| Round | Own confirm | Local decision | Certificate | Repair timeout | Lag of the event loop |
|---|---|---|---|---|---|
| Without updates | 0.44 | 0.96 | 1.33 | 0.45 | 2 ms |
| With 558 | 1.12 | 2.28 | 2.76 | **1.38** | 10 ms; 47 ms at the 90th percentile |

The decision signatures cite nothing, and were as fast in both. The timeout had tripled because a slow upstream's late copy counted as a needless repair, although the repair had won.

## Options

Simulated, 300 full nodes at three sites, one seed. Cells give the median node's time from its cut to the certificate, and from the deadline to the model, in seconds. Without faults every row takes 0.76 and 1.6 s.

| Option | A quarter has 2% of the CPU speed | 15% are paused, for 0.3 to 2 s each | All have 3 to 15% of the speed, and a third stutter | Gossip, MB |
|---|---|---|---|---|
| Before | 2.38; 3.88 | 3.12; 4.70 | 2.14; 3.68 | 0.70 |
| One hedged request after 30 ms | 0.98; 2.47 | 1.42; 2.66 | 1.61; 3.11 | 0.71 |
| The same, and announcements every 30 ms | 0.97; 2.43 | 1.42; 2.66 | 1.61; 3.16 | 0.74, and a third more messages |
| That, without moving the subscription to the winner | 1.56; 3.08 | 1.55; 2.99 | 1.84; 3.39 | 0.75 |
| **Hedged requests, also for keys; only repaired items lengthen the timeout** | 1.01; 2.16 | 1.28; 2.44 | 1.57; 3.03 | 0.74 |
| A second subscription alone | 2.51; 3.51 | 1.78; 2.77 | 1.68; 3.04 | 1.0 |
| **Both** | 0.97; 1.96 | 0.91; 1.90 | 1.43; 2.81 | 1.0 |
| Push to all 16 neighbours, as the limit of any routing | 0.95; 1.92 | 0.82; 1.77 | 1.48; 2.93 | 5.7 |

Both together are within 0.1 s of flooding, for a fifth of its bytes. Neither needs to know which hosts will be slow, unlike trees that follow the previous round's lag, which were therefore not built.

On three seeds that were not used for tuning, the worst vote fell from 2.34 to 0.98 s with the slow quarter, and from 2.90 to 0.95 s in `agreement/300-stalling-relays`.

## Where second copies lose

| Case | Hedged requests alone | With second subscriptions | Rule |
|---|---|---|---|
| Links of about 8 Mbit/s, 300 nodes with updates | 1.03; 5.31 | 1.22; 6.20 | Only on links of n/3 Mbit/s or more, and of n/15 from the cut on |
| 61 nodes, of which 6 freeze; 0.30 s without that | 0.43 | 0.35 | Only above 145 full nodes. Among 19, they made a host with a 500th of the CPU speed sign its header 0.1 s later |

A saturated node sheds both. That changes the figures above by at most 0.07 s, and protects networks in which all nodes are short of CPU.

**Failed:** a hedge delay that grows whenever the upstream's copy wins. On undeclared links of 1.7 to 33 Mbit/s it halved the duplicates, and the vote took 2.8 to 4.0 s instead of 1.65; without hedging it took 4.8 s.
Exempting progress notes changed nothing.

**Wrong guess:** the longer tick of a lagging node. The median real node lags too little for it.

## On real hosts

600 nodes on 75 shared hosts, scaled by 16, whose links were too slow for second subscriptions. Other tenants took 39% of the busy time before, and 44% after. One run each:

| Version | Own confirm | Local decision | Certificate | Gossip, MB | Items that got a hedged request |
|---|---|---|---|---|---|
| Before | 1.12 | 2.28 | 2.76 | 6.7 | |
| Hedged requests | 0.67 | 1.38 | 1.99 | 7.1, for an eighth fewer events | 24% |

A simulation with the same share of hedged requests has 200 nodes at 15% of the CPU speed, one event per second and node, and hosts that stall three times a second, for 40 ms at the median and up to 2 s:

| Option | Cut to certificate | Gossip, MB | Hedged requests |
|---|---|---|---|
| No hedged requests | 1.60 | 1.22 | |
| Hedged requests | 1.16 | 1.39 | 1,170 |
| And a subscription returns to the shorter path when that announces first | 1.12 | 1.38 | 1,112 |
| Or follows every hedged request, also one that loses | 1.16 | 1.49 | 1,298 |
| Or the hedge delay is 160 ms longer before the cut | 1.20 | 1.29 | 583 |
| **Or second subscriptions from the own cut on** | 0.94 | 1.49 | 1,001 |
| Second subscriptions throughout | 0.91 | 1.91 | 422 |

The link is idle after the cut, so slower links afford them then. Just above that threshold, with 300 nodes on 22 Mbit/s and no stall, they delay the model by 0.07 s.

With second subscriptions from the cut on, and the other changes of version 6, the real vote took 1.45 s, against 2.26 s for 0.5.0 on the same hosts. That is one run each, in which other tenants took 18% of the busy time.
The slowest 1% of the nodes had the model 1.95 s after the median one, against 0.18 s under 0.5.0, in which all had waited for late attestations. They were already 1.2 s late at the cut; their CPU time was not traced.

With `localnet` and 40 nodes on one machine, of which 15% are paused for a second at any time, the vote took 1.37 to 1.77 s before and 0.85 to 1.61 s after; the means of eight rounds are 1.54 and 1.07 s.
With 150 nodes that saturate four cores, nothing is slower than the rest and hedging cannot gain. Three alternating pairs of runs took 17% longer with it, and a fourth 17% less, on a machine whose speed varied that much.

**Failed:** trees that avoid relays with a low declared capacity. On links of 1.7 to 33 Mbit/s the vote took 1.65 to 1.74 s instead of 1.72, because hedged requests already move the subscriptions.
**Not built:** more neighbours. By shortest paths alone, 32 instead of 16 shorten a layer by 6 to 11% when a link has the greater of its ends' delays, and by up to 3% between three compact sites.

## Smaller changes

| Change | Gain by itself |
|---|---|
| The vote's tick of 5 ms also applies to the model signatures | By arithmetic 20 ms, for three hops. Not measured |
| A flushed batch of verdicts does not wait for the gap after a timed one | Up to 283 ms for that holder. The gain for a round was not measured |
| Each holder's endorsed pieces are counted when they arrive, and not in each poll | It was 0.35 of a real node's 13 CPU-seconds |

**Failed:** a longer tick in the vote, because a real message costs about 80 µs and a vote has 1,700. With those costs and 300 simulated nodes at a fifth of the CPU speed, ticks of 3, 10 and 20 ms take 0.93, 0.93 and 0.96 s.
At full speed they take 0.77, 0.79 and 0.83 s.

**Failed:** longer batches of verdicts on slow links. With 200 simulated nodes on 4.6 Mbit/s, batches of 1, 2 and 3 s gave 38, 32 and 33 events per node, 3.8, 3.3 and 3.4 MB of control traffic, and the model 30.1, 28.5 and 31.6 s after the deadline.
Most events are flushes, and the holders' timeouts grow with the batch.

## What stands in the way

| Seconds | Cause | Evidence |
|---|---|---|
| 0.8 | Three layers of 2.8 hops | Shortest paths alone take 0.27 s per layer among 600 nodes at these sites. The simulated vote takes 0.84 s |
| 0.5 to 0.6 | CPU time on shared hosts | A real vote without updates takes 1.3 to 1.4 s and 0.58 CPU-seconds per node, at 0.4 cores. The core alone needs 0.16 for a whole round; the rest is messages, wakeups and slower cores |
| 2 to 3, behind a FIFO bottleneck of 14 Mbit/s | The results queue in front of every hop | Over kernel TCP the closing took 0.26 s on idle links, and the vote 3.6 to 4.7 s. Each node sent 1.3 MB of payload in the 0.4 s after its cut, and received 4.3 MB until the decision. The simulator and the emulated links give control messages priority, and hide this |
| About 3, on such links | Events with verdicts during a long transfer | 13,500 events and 10.9 MB of control traffic, against 3,600 and 5.5 MB in a round whose transfer ended before the closing |
| 7 to 12, if 30% are cut off | The quorum then needs nearly every other node, also those whose CPU is seconds behind the events | 150 simulated nodes with three events per second each, of which 15% have a fortieth of the CPU speed: the median node waits 5 to 7 s for a quorum of cuts. Both mechanisms together gain 0.9 s in one seed. Without the slowest hosts the vote takes 1.3 s |

Letting a saturated node send hedged requests after its cut gained 0.3 and 0.6 s of that last case, in two seeds. It is not kept, because its cost on one saturated machine could not be measured.
