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

## Where second copies lose

| Case | Hedged requests alone | With second subscriptions | Rule |
|---|---|---|---|
| Links of about 8 Mbit/s, 300 nodes with updates | 1.03; 5.31 | 1.22; 6.20 | Only on links of n/3 Mbit/s or more |
| 61 nodes, of which 6 freeze; 0.30 s without that | 0.43 | 0.35 | Only above 145 full nodes. Among 19, they made a host with a 500th of the CPU speed sign its header 0.1 s later |

A saturated node sheds both. That changes the figures above by at most 0.07 s, and protects networks in which all nodes are short of CPU.

**Failed:** a hedge delay that grows whenever the upstream's copy wins. On undeclared links of 1.7 to 33 Mbit/s it halved the duplicates, and the vote took 2.8 to 4.0 s instead of 1.65; without hedging it took 4.8 s.
Exempting progress notes changed nothing.

**Wrong guess:** the longer tick of a lagging node. The median real node lags too little for it.
