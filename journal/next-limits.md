# The limits beyond 600 labs

All figures are simulated, with one seed each, unless they say otherwise.

## Many light nodes on few full ones

Two limits of the transport were bugs: [1,024 light links](bugs/bug-light-nodes-evict-each-other.md), and [1,024 accepts per handshake](bugs/bug-simultaneous-dials-abort-each-other.md).
Without them, these runs of 1,300 advised labs lost no honest update. Light nodes upload at about 20 Mbit/s, and full nodes have 1 Gbit/s.

| Full nodes; parameters | Fault | Sync time, s |
|---|---|---|
| 7; 2M | None | 23.4 |
| | f are killed, or frozen, 0.5 s after the first publish | 22.2; 21.0 |
| | f censor or lie, 201 labs withhold their keys, and 201 equivocate | 29.2 |
| 4; 1M | None | 25.5 |
| | All light nodes restart at once | 17.3 |
| | Half of the full nodes are cut off for 40 s, or all lose power, at the publish | Not measured |

**The next limit is the aggregate.** It has about 4 kB of sketches and signatures per member, and every light node downloads it. So the full nodes' upload grows with the square of the roster.

| Labs; full nodes | Received per light node | Least time at 1 Gbit/s each | From the decision to the last model | Sync time |
|---|---|---|---|---|
| 1,104; 4 | 4.9 MB | 10.8 s | 10.4 s | 17.4 s |
| 2,004; 4 | 9.0 MB | 35.8 s | 35.6 s | 44.2 s |

The received bytes include certificates, and some parts precede the decision. The uplinks are full for that whole time, so only more full nodes or a smaller aggregate help.
By that rate four full nodes exceed 60 s at about 2,600 labs, of which `genesis create` warns. The simulator's profile at 2,000 labs is flat: dispersal takes 12% and aggregation 11%.

**Wrong guess.** With one of four full nodes dead, 1,104 labs lost one update, and so did 290 in three of six seeds. That was no limit of scale. The simulated audit errs on 0.03% of the updates, and
[four full nodes do not survive a fault and a mistake together](../docs/guarantees.md#what-is-not-promised). The runs in the first table have no such errors.

## 1,000 full nodes

| Scenario, at true size | Build | Accepted honest updates | Sync time | Received per node |
|---|---|---|---|---|
| `scale/1000-no-faults` | Before the speed work of 0.6.0 | All 1,000 | 6.7 s | 0.55 GB |
| Advised publishes, links that differ by 30%, 30 nodes killed, 9 labs that cheat | The same | All 961 | 68.4 s | 6.3 GB |
| The same | With most of that work | All 961 | 16.3 s | 0.99 GB |

The second row is the [early advice on uneven links](bugs/bug-uneven-links-fetch-spare-pieces.md), which also showed at 600. In the third the labs still publish 9.9 s before the deadline, and have the model 6.4 s after it.

**Not shown: f faulty nodes of 1,000.** The simulator's work is cubic in the full nodes. A run with 300 equivocators and a partition of 30% exceeded 32 GB after 90 CPU-minutes.
One with f censors ended after 160 CPU-minutes without a decision, and one with 30% frozen after 150 without a report. The censors take 80 CPU-seconds at 120 full nodes, so the simulator alone may explain that.
A slow round is not ruled out.

**The next limit is near 2,000 full nodes** (computed from the layouts, two seeds). With f exempt nodes, the busiest node has these payload links, of the 112 that the transport allows.

| Full nodes | 1,000 | 1,500 | 2,000 | 3,000 | 4,096 |
|---|---|---|---|---|---|
| Links | 79 | 101 | 113 | 129 | 132 |

Beyond that, links that only one end requests evict each other. What that costs was not measured.
