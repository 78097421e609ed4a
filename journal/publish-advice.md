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

The rate counts acknowledged chunks over the time in which some were outstanding. Waiting longer for a slow lab would let any dripping lab hold every round.

## The first round

A node first assumed an instant upload, and then 20 Mbit/s and the declared capacities. A lab with 5 Mbit/s lost its first round, and `links/mixed-500` a fifth of all first updates.
It now assumes a sixth of both until it has measured its uplink. At true size that costs a lab 50 s of training, once.

| Change | Gain by itself |
|---|---|
| A quarter of the rates | `slow-lab` and six seeds of `mixed-500` accept every first update. Five of 198 loaded scenario seeds still lose one |
| A sixth, and the same rate for the first upload's stall timeout. A lab with 5 Mbit/s had ended two attempts within 6 s and sent half of its chunks twice | With the next row, one of 517 |
| An early round waits until its deadline for an update of which half has arrived. All labs get the same first advice, so the first round closes early, which had left a slow lab 37 s | `TestEarlyRoundWaitsUntilItsDeadlineForAMostlyUploadedUpdate` |
| A first transfer that ends before the closing is timed by the node's own download. Otherwise round 2 would have no lead | By argument. Where both exist, that time is 0.8 to 1.5 times the measured one. Counting only sure stripes gave 0.1 to 1.0 |

The remaining seed, 1297, lost five updates to the rule for stuck updates, which took nodes that waited for an upload for silent ones.

Seeds 281 and 1237 then lost updates of labs with 5 and 13 Mbit/s in later rounds. The timeouts leave time to send chunks again only at about 20 Mbit/s, so a slower lab's lead now includes it, which
fixed 1237. Allowing 16 instead of 8 pending requests to labs fixed seed 281 at the time, but lost 9 of 60 updates where all uplinks have 16 Mbit/s, and was dropped. So was allowing them only for first copies, which lost 8 of 60 in one of three seeds.

**A full node with 20 Mbit/s lost most of its own updates** among 10 or 19 full nodes, which the share of all updates had hidden. Its uplink still carried the previous aggregate, for which hundreds
of light nodes had each sent their first requests and long ceased to wait. Not announcing the aggregate would not help, because a light node soon asks every full node. It now refuses them.

## Slow holders and faulty receivers

**Labs supply holders whose links are far below their capacity.** Ten full nodes with uplinks of 5 Mbit/s took 50, 75, 112 and 132 s for successive transfers, while 30 light nodes' uplinks were idle.
They now take 44 to 50 s. Forgetting the measured link rate gave 68 s, and forgetting poor receivers 69 to 85 s.

**A poor receiver's acknowledgements do not count.** In scenario seed 6572 one chunk stayed behind a full node's uplink of 20 Mbit/s, while its lab was idle for 13 s. After the closing eight nodes requested it at once, too late.

A light node with 25 Mbit/s whose six neighbours store its update and forward nothing, among 22 full nodes at true size:

| Design | Rounds lost |
|---|---|
| Before, with the cautious first advice | 11 of 16 |
| Avoid all six, and rotate temporary neighbours as an isolated node does | 2 of 40, and four new connections every 3 s |
| Avoid all six, and keep the temporary neighbours | 24 of 100: the header spread late, the first attempt failed, and the second went to the avoided ones |
| That, without their acknowledgements, and with a fourfold lead | 0 of 100. **Dropped:** two faulty neighbours that request every chunk made any lab avoid its honest receivers |
| No memory: upload again to temporary neighbours in each round | 2 of 75: second copies went to faulty neighbours that had no first ones |
| **That, judging receivers only by their first assignment, and suspecting all base neighbours** | 0 of 100 |

Offering such a chunk only to its new receiver was dropped: in seed 4752 that one declined to relay it, and the holder that needed it was refused for 45 s.

The lead follows from the chunks that were sent again. So the round in which the attack begins is still lost if the lead was short. Likewise, labs with 20 Mbit/s lose 1 of 1,640 updates
(2 before) when 4 of 13 full nodes begin to serve slowly; that lab had all four among its six neighbours.

## Results before the cautious first advice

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

Before the cautious first advice, 20 seeds of `mixed-500` at true size accepted 79.5% in round 1, and 11 labs lost two rounds in a row. With it, twelve seeds on successive commits accepted every first update.

In seed 16 of `clock/quorum-lost-after-closing`, five of ten full nodes time out on six updates whose chunks are on the other side, and refuse them 9 s after the split, before they notice that the quorum is lost.
Half of the nodes resolve an update. Giving first copies by capacity exposed that. Refusing only while a quorum has been heard recently should fix it.
