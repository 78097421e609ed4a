# Even substitutes, and the timeline of the ordinary day

**Problem.** With labs that fail in the measured round, 600 full nodes took 13.2 s on real machines and 9.9 to 11.2 s in the simulator, depending on the ring.
A trace of each node's stored chunks showed that all links were full from 1.5 s before the last publish, and that the round waited for a few nodes. They held 7 or 8 stripes
and their home stripe, where the mean was 5.2. At 150 full nodes they held 20, and the mean was 16. A stripe takes 1.1 s.

Times are simulated sync times at true size, in seconds. The two cells of a row have the same ring and seed, and each is one run.

## Why the load was uneven

Each missing holder raises a stripe's depth by 3 to 5 ranks. Adjacent stripes share most holders, so a cluster of failures deepens several of them, and their
substitutes were the same few nodes further along the ring. Any order that depends only on ring positions keeps every prefix a uniform sample, and with it the bound of 2^-40.

| Most stripes at one node; 30 random failure sets, by calculation | 30 of 570 fail | 8 of 142 | 120 of 600 |
|---|---|---|---|
| Orders along the ring | 7.2 | 19.4 | 11.7 |
| The same, skipping the busiest substitutes | 7.0 | 18.5 | 11.4 |
| Scattered segments after the sure holders, every other one reversed | 6.7 | 18.1 | 11.1 |
| **The same, skipping the busiest substitutes** | **6.1** | **17.0** | 10.6 |
| Single nodes dealt round-robin, with skipping | 6.0 | 17.0 | 10.1 |

Skipping alone gains little, because a skip is a further miss, and the next ranks are as busy. Dealing is best for mass failures. Segments were chosen since their nodes are
neighbours, and pass the stripe to each other.

On a fixed ring one substitute replaces one holder, so the plan is a bipartite matching. Augmenting paths lower the busiest of 45 nodes from 12 stripes to 11 in 28 of 40 sets of 4
failures, and from 16 or more to 15 in 39 of 40 sets of 14.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Scattered orders, and skipping | `150-ordinary-day` | 24.2 | 21.2 |
| No home stripe until the node knows who lags | The same | 21.2 | 20.7 |
| Both | The ordinary day at 600, in round 1. The run before had slow CPUs and 1/16 of the size | 11.2 | 9.9 |
| 9 sources for each further stripe, and a 32nd of a stripe on speculation instead of a quarter | The same | 9.9 | 9.3 |
| No speculation at all, alone | `sync/ordinary-day` | 28.6 | 28.3 |
| Credit for substitutes and home nodes | The ordinary day at 600 | 9.3 | 9.2 |
| No allowance for packet loss while the windows take all pending bytes | Closing to cut: `150-one-machine` at 1/16; with 30% frozen | 20.6; 25.6 | 20.4; 24.9, with debt off too |
| Verdicts do not wait for a withholder's timeout; home stripe once all holders have reported | 600, the offline labs exempt | 7.45 | 6.9 |
| Augmenting paths | `sync/ordinary-day`, two seeds; `transfer/freeze-after-keys` | 29.8, 29.9; 32.3 | 28.3, 28.1; 29.8 |
| First copies in proportion to capacity, with less speculation | `mixed/45-median-500`, publish to model | 66.9 | 53.4 |
| A light node uses all uplinks when most seem slow | 1% loss at 300 ms; the slowest lab | 51.8 | 23.5 |

With all changes `600-ordinary-day` takes 7.9 s instead of 9.9 s, and `600-steady-day` 6.8 s instead of 8.4 s. The day in round 1 went on from 9.2 to 8.4. About half of that is the shorter vote ([control-plane-cost](control-plane-cost.md)).

With capacities from 50 Mbit/s to 10 Gbit/s, the fastest nodes had finished *last*: they hold every stripe, and got only an even share of each busy uplink. Their own uplinks were idle meanwhile.

## Timeline

`rounds[].timeline` of a report has these steps, from the simulator and from `localnet`. Cells give the median node and the last one.

| 600 full nodes; the last publish is at 0 | Failures in the round, before | Now | Long offline, now |
|---|---|---|---|
| Closing | 1.8; 1.9 | 2.0; 2.3 | 2.0; 2.4 |
| Home pieces audited | 5.0; 8.3 | 5.5; 7.1 | 4.5; 5.5 |
| Held pieces audited | 5.7; 8.4 | 5.6; 7.1 | 4.5; 5.2 |
| Cut | 8.5 | 7.2 | 5.6 |
| Table and all results held | 9.4; 9.8 | 7.9; 8.2 | 6.3; 6.8 |
| Model | 9.8; 9.9 | 8.3; 8.5 | 6.8; 6.9 |

Six stripes at the link rate end at 5.2 s, and five at 4.1 s. The last holder is up to 1 s later: it is far from its sources, whose uplinks are all full.
The model follows the decision certificate by 0.1 s, so nothing is left to gain there.

## Real processes

`scale/150-one-machine --scale 16 --setting round_period=76s` on 32 cores with tmpfs and `GOMAXPROCS=2`, in alternating runs with seeds 1 to 3. All timely updates were accepted.

| | Sync time | Median node | Busiest node, MB |
|---|---|---|---|
| 57ff4c5 | 27.5, 28.5, 27.8 | 26.7, 27.4, 25.9 | 50.7, 53.6, 49.7 |
| With all changes | 25.7, 26.6, 26.5 | 23.8, 24.6, 24.7 | 47.1, 48.0, 48.2 |

The simulator gave 26.4 s for that scenario and scale, a few changes earlier. A first attempt with a period of 54 s measured nothing: its grace period of 20 s ended before the transfer.

`sync/ordinary-day --rounds 1 --scale 32 --setting round_period=78s`, with 600 processes and seeds 2 to 4, took 30.7, 31.4 and 30.6 s before, and takes 30.0, 30.7 and 29.7 s. The simulator gives 30.0 s
for seed 2. Its cut is 0.4 s earlier and its full nodes hold the model 1.9 s earlier, so it shares the uplinks between full and light nodes differently.

**Why the simulator seemed 25% too fast at 600.** A real run has another genesis file, and so another ring. The ring decided whether the busiest node held 7, 8 or 9 stripes, and the
simulator's figure came from a ring with 7. With 8 stripes, 1/16 of the size and CPUs at 0.18 to 0.3 of the speed, as when eight nodes share a VM, the old code takes 11.2 s against 12.6 to 13.2 s on real machines.
The real runs' 1.5 GB suggest 9 or more. No real run at 600 has confirmed this, and the simulator's model is unchanged. Even substitutes remove most of the variation between rings.

## What failed, and what was not built

- **Exempting the nodes that failed in this round** is unsafe: the seed is known by then, so an attacker who silences a stripe's honest holders owns it. Fresh randomness for the substitutes
  alone does not help, since the attacker still chooses which sure holders are missing.
- **Starting substitutes earlier** gains nothing while the links are full of sure stripes.
- **One greedy pass with a load limit** was worse than single moves on a fixed ring: a median of 17 stripes against 16.
- **Augmenting paths on a drawn ring** lowered the load in 2 of 40 sets, and took up to 40 ms.
- **No speculation while the network is busy** lost 6 of 40 updates on overloaded uplinks. A 32nd of a stripe loses none.
- **A wrong guess:** that debt held up the last substitute. Credit changed its time by under 0.1 s. Its sure stripes' windows had taken all pending bytes.
- **Fetching only sure pieces of keyless updates after the closing** changed nothing at 150, where nodes lag only after the key timeout. It was not measured alone at 600.
- **Mass failures at 600 are no faster.** With 30% frozen, the thresholds leave little slack for skipping: the busiest node holds 15 stripes where the mean is 12.5, and distant nodes get under half their link while all uplinks are full.
- **CPU time per round** is unchanged. In a new profile of 13 real full nodes, system calls took 28% and SHA-256 17%, and the list in [payload-storage](payload-storage.md) still holds.

## Negotiated congestion

Skipping left a node with 7 stripes in 17 of 100 draws at 600, which costs 1.1 s. Now each stripe takes its cheapest sufficient set of substitutes, at any depth, and a node's price rises while it is overloaded, as in FPGA routing.
That replaces both the skipping and the augmenting paths. Cells count the draws, of 100, in which the busiest node has at most that many stripes.

| Full nodes; exempt; failed | Stripes | Skipping | 4 reassignments per stripe | **8** | 32 |
|---|---|---|---|---|---|
| 600; 30; 30 | 6 | 83 | 97 | 100 | 100 |
| 600; 0; 180 | 14 | 11 | 26 | 34 | 50 |
| 150; 0; 45 | 29 | 22 | 99 | 100 | 100 |
| Time of a plan in the first and second row | | 0.3; 1 ms | 2; 10 ms | 5; 16 ms | 17; 64 ms |

Most of that time went into searches for a load below the mean. A count of the free capacity skips those, and the first row takes 0.4 ms.
Ending a search when the number of overloaded nodes stops falling failed: one node stays overloaded for many passes while the prices rise.
