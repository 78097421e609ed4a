# The publish advice

**Problem.** The advice came from `link_mbit` and from completed uploads. A lab with 7 Mbit/s never completed one, and was rejected in every round.
Four full nodes with 400 Mbit/s accepted 200, 400 and 364 of 400 updates.

The second round passed by accident. First copies of later groups wait behind the backlog, so those labs saw a long upload and published early.
That shortened their next upload, and the round after lost updates again. Ten full nodes at a thirtieth of the declared rate gave 14, 40 and 28 of 40.

## Options for the network's part

| Option | Result |
|---|---|
| Gossip each node's measured download rate, and compute the transfer from it | Not built. It misses uplinks, CPU time and substitution, and a peak is measured only under backlog |
| The time from the median header to the cut | Not built. One dripping lab delays the cut, and the lead would feed on itself |
| **The time until nine tenths of the updates have enough endorsements** | Built: 205, 400 and 400 of 400 |

Endorsements start only with the keys. If they follow those at once, the transfer ended at an unknown time, and the sample would be the lead itself.
Such a round only lets the value decay. With a lead of `1.25 T - 0.75 G`, a transfer that is late only because of the audit converges to no lead.

A light node cannot see endorsements, so full nodes put their value into each hello, and everyone takes the median.

## The lab's part

The rate counts acknowledged chunks over the time in which some were outstanding. A lab with 5 or 7 Mbit/s loses its first round and no other.

A full node used to assume an instant upload, and one with 20 Mbit/s lost its first round. Waiting longer for it would let any dripping lab hold every round.
So it now assumes 20 Mbit/s until it has measured its uplink. **That makes the advice of a small network 6 s earlier in a full node's first round.**

## Results

A quarter of the labs and of the full nodes' rates keeps the transfer time, and makes sweeps affordable. No capacity is declared.

| Case, from the second round on | Accepted |
|---|---|
| `links/mixed` at that scale, 10 full nodes, 20 seeds, two rounds each | 5,999 of 6,000 |
| The same with 45 full nodes, 6 seeds, one round each | All |
| `links/mixed-500` at that scale, 9 seeds, one round each | All. First rounds lose up to 35% |
| Both at true size with 45 full nodes, one seed | All |
| Real processes at 1/8, a lab with 7 Mbit/s | Both rounds |

## Limit

The lead is at most half a period, so a transfer has at most 105 s. Beyond that the status gives both times.
