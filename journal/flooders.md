# Flooders, early cutters and dripping full nodes

**Problem.** Two attacks cost more than in 0.3.0, and one node that cuts early added over 4 s at 45 full nodes. All three had one shape: a holder was
useless, or made itself so, and the others found out by timeouts.

## `repeat_messages`

`sync/repeat-messages` took 14 to 25 s on real processes, against 5 s without the attack and 12 s in 0.3.0. [Earlier attempts](resource-layer.md#repeat_messages) had changed the throttle.
A trace of each node's updates, five times a second, showed that the throttle was not the place. It delays *all* control messages of a flooder, which has three effects:

| Effect | Cost |
|---|---|
| Its key and its announcements arrive one by one, so its update looks like a slow but live upload. Approvals wait for it, and with f flooders every honest node's approval is needed | 9 to 12 s from the closing to the cut, instead of 2 s |
| It is replaced as a holder and as a source only by timeouts | Included above |
| Its queued flood outlives the round, so it gets the model 2 to 9 s late, and publishes that much later | The next closing |

The node already knows whom it throttles. These are real rounds of one run each, on shared cores; the round without the attack took 5.0 to 6.3 s.

| Change, each on top of the previous | Attacked rounds, seconds |
|---|---|
| None | 15.5, 17.9, 24.8 |
| A flooder lags, is the last choice as a source, and its update times out at the closing | 8.4, 9.1, 15.9 |
| Requests to it are cancelled | 8.6, 12.4, 13.9, 14.1, 13.0 |
| It stays a flooder for up to two further rounds. Its own uplink is full, so some neighbours had needed 10 s to see enough of its flood | 8.2, 8.5, 10.0, 9.6, 12.6 |
| It is disconnected at the decision, which had gained little alone | 8.0, 8.3, 9.2, 10.6, 7.9 |

The result on a quiet machine with 32 cores, in three alternating runs of three attacked rounds each. Cells give the median and the range. Every honest update was accepted.

| Adversary on 4 of 13 full nodes | 0.3.0 | Now | Peak memory of 0.3.0; now |
|---|---|---|---|
| None | 5.6 (5.1 to 6.6) | 5.4 (4.8 to 5.8) | 214; 206 MB |
| `false_deadline` | 5.7 (5.3 to 6.1) | 5.6 (4.9 to 5.8) | 213; 203 MB |
| `repeat_messages` | 12.1 (11.6 to 13.1) | **8.9** (8.1 to 11.1) | 307; 258 MB |

One round of the nine took 2.1 times as long as the same round without the attack, in a run whose host withheld much CPU time. The others took at most 1.9 times as long.
`repeat-messages-at-deadline` took 10.7 to 12.4 s in eight rounds on shared cores and 15.1 s in a ninth, against 7.3 to 7.8 s without the attack. It had taken 16 to 20 s.

**Flooders now lose their own updates,** which 0.3.0 accepted. So a correct node must not be taken for one. A review found that forkers can make a correct neighbour relay
events that the node then discards. Hence nobody is a flooder in a round with a fork, or if over half of the base neighbours would be, and a complete update never times out.
A flooder that also forks gets the old times.

**Rejected again:** closing an early round without a flooder's header. Any faulty lab can hold that round by publishing late, and one mistaken node could close it on an honest lab.

## `drip`

`transfer/drip` took 48.5 s in the simulator, and 27.6 s in 0.3.0. **Wrong guess:** the longer timeouts for slow uploads. The trace showed the 14 dripping *full nodes* lagging as holders. Each measured
its own upload as slow, and so paused its forwarding, a rule meant for 20 Mbit/s uplinks. Slow acknowledgements can make a correct node do the same. Without the rule the round took 27.7 s.

| Option | Verdict |
|---|---|
| Bound the pause | Not built. A slow uplink needs it for over 6 s |
| Infer the uplink's rate from the requests, which windows bound | Not built. The first windows of 30 neighbours alone look like 80 Mbit/s |
| Requests carry the number of chunks received, and half the link rate at the median neighbour cancels the pause | 36.0 s. Nodes with long round trips were still in slow start when they paused |
| A fifth of the link rate | 27.6 s, but that is only 20 Mbit/s on a link of 100 |
| **200 Mbit/s, or half the link rate if that is less** | 27.3 to 28.1 s in three seeds |

A dripping node that refuses to serve on purpose still costs what `fetch_only` does.

## `early_cut`

An early cutter endorses everything, so it never lagged. Its stripes lacked an attestation after the cut, and substitutes then waited 1.5 s and fetched them in full. A creator
that cuts while most updates are unresolved now lags at once. Simulated seconds that one such node adds:

| Full nodes; labs | Before | After |
|---|---|---|
| 45; 600 | 4.7 | 2.2 |
| 45; 45 | 0.9 | 0.1 |
| 200; 200 | 2.2 | 0.2 |

A node that endorses honestly and then attests nothing should still cost what `early_cut` did. No adversary does that yet. A shorter wait for the last attester would save about 1 s of it.
