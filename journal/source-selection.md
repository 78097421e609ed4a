# Choosing sources by delivered rate

**Problem.** One honest full node with a fast downlink and a slow uplink cost up to 55% of all updates. Labs gave it first copies, it acknowledged
them at once, and the other holders waited for its uplink instead of asking the labs. It delivered often enough never to be overdue.

Figures are simulated at true size, one seed each, unless they say otherwise. The simulator gained slow start and CPU time during this work,
so compare only within a row. Times count from the last publish.

## Options

| Option | Why it was or was not built |
|---|---|
| A node measures its own uplink and declines first copies | Writes end in kernel buffers, so only its receivers know its rate. It would also not cover nodes that serve slowly on purpose |
| A node takes first copies only as fast as it forwards them | A healthy node with busy receivers has the same backlog of unforwarded chunks. It would need rarest-first requests, which undo the order of updates |
| Receivers vote a sender slow | A new message and a quorum rule, for what each lab can see by itself |
| **Each holder finds bottlenecks; each lab remembers whose first copies it had to send again** | Built. It needs no message, and the cause does not matter |

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Bottlenecks, poor receivers and hedging together | 10 full nodes, one with 100 Mbit/s up, 600 labs | 329 accepted, decision after 74 s | 600, 49 s |
| | 19 full nodes | 493, 74 s | 600, 33 s |
| Calls on the control connection; the aggregate is not requested from poor receivers | 4 full nodes, one with 50 Mbit/s up; the slowest model | 24.7 s | 8.0 s |
| A bottleneck must also be half as fast as the mean | 10 equal nodes. The backlog alone marked healthy holders, and nodes relayed their chunks | 57.5 s, 4.59 GB | 55.4 s, 4.31 GB; 55.1 s before all changes |
| A full node sends one copy of its payload | 40 full nodes on a drawn ring; decision | 2.8 s | **3.6 s** |
| It offers all copies until its upload has taken 1.5 s | The same | 3.6 s | 2.8 s |
| An unmeasured full node assumes 20 Mbit/s; a slow own upload precedes forwarding | f of 4, 10 or 19 slow, 150 labs, first rounds of 9 runs | 10 updates lost | 3 with the first, then 0 |
| The timeout rises while two thirds of the sources are late | 60 labs on links at a sixtieth of the nominal rate | 9 accepted | **7** |
| And a window that only this kept from a timeout falls to its minimum | The same | 7 | 11 to 13 |
| A delay of two least latencies counts as loss, not as a queue | 19 full nodes, 200 ms, 0.1% loss; 9.9 s without loss | 15.5 s | 11.1 s |
| | The overloaded links above | 14, 13 accepted | **10, 11** |
| Only up to 450 ms, and while the own link is under 85% used | Both | | 11.6 s; 13 |
| Also when the measured rate is below the declared one. Loss had lowered it, which lowered it further | 6 full nodes, 300 ms, 1% loss, three rounds | 17, 25, 35 of 40 | All, in 42 to 51 s |
| Up to 600 ms. With 700 ms or more, uplinks of 5 Mbit/s queued too much and lost updates | The same | 42 to 51 s | 18 to 22 s |
| The first window grows as the labs become fewer | 4 labs, 175 ms; with 0.1% loss | 1.9 s; 3.1 s | 1.4 s; 2.4 s |
| A poor receiver ranks behind relays, and its mark stays for the round | 20 Mbit/s labs, 4 slow servers of 13, as advised | 6 of 369 lost | 1 of 492 |
| And the advice counts resent chunks | The same | | 0 of 492 |
| A slow upload is awaited while other updates are being resolved | The same, first rounds of 5 seeds, once a late update no longer delayed the refusal of others | 8 of 205 lost | 0 |
| Slower holders of a bottleneck's chunks are bottlenecks too | f of 10 slow, the worst of 20 seeds | 49.4 s | 12.6 s |
| The own upload keeps the uplink until it is complete, and deferred requests are returned | f of 19 slow, 150 labs; first rounds of the 6 seeds that were rerun | 7 lost | 0 |
| A debtor that delivers gets 2/n of the link, not 5% | One of 10 full nodes with 50 Mbit/s up, 600 labs; 43.9 s without it. It had lagged, and was replaced | 56.9 s | 50.4 s |
| Announcements wait up to 200 ms during a backlog | Messages of one of 19 and of 100 full nodes, in the same time | 4,012; 1,603 | 3,299; 1,295 |
| A light node's first blob window has 3 chunks, not 6 | The ordinary day's links; the slowest 1% after the decision | 3.6, 3.1 s | 2.6 s |
| The least window scales with the link | 150 labs and one slow uplink, at 1/64 against true size | 15 s against 53 s | 15.2 s against 13.4 s |

## What failed

- **Voiding a poor receiver's acknowledgements,** so that the lab resends its other chunks unasked, lost 9 of 615 updates. Faulty neighbours request chunks again too,
  which marked good receivers, and the marks flapped.
- **A first window of 16 chunks for everyone** took 19 full nodes from 10.1 to 11.6 s: it fills the link with whatever is offered first.
- **Keeping the uplink for the own payload below a fifth of the link rate** also caught healthy nodes under packet loss: 12.2 s instead of 7.5 s. The limit is 40 Mbit/s.
- **Seven relayed payloads in small networks, not one,** added load where all uplinks are slow, and lost 3 of 40 updates.
- **A blob queue delay of 100 ms** gained 0.3 s in one round and lost it in the next. Hedging after half the delay gained as much as the smaller window, and nothing on top of it.
- **A receiver's failure was forgotten** once another had acknowledged its chunks. Two faulty receivers then took the last chunk in turn.
- **A wrong guess:** that a scaled run needs the true number of chunks. With the least window scaled, it is within 15% without a change of the payload's format.

**Still lost:** with f of 45 full nodes slow and only 150 labs, those with 20 Mbit/s lose their own update in their first round, and in no later one.
Thirty connections share such an uplink, so a resent chunk takes longer than the progress timeout of 3 s. Pausing the forwarding earlier or for longer, and a lead of
5 s more, changed nothing.

## Results

| Case | Accepted | Sync time |
|---|---|---|
| `links/slow-uplinks` with 150 labs; 4, 10 and 19 full nodes; 20 seeds of two rounds each | All | |
| The same with 45 full nodes; 4 seeds | 583 of 600 in first rounds, then all | |
| The same with 600 labs; one round | All | 45.8 s |
| One of 10, 19 and 45 full nodes with 100 Mbit/s up; 600 labs | All | 49.4, 41.5 and 31.2 s, against 43.9, 38.0 and 30.2 s |
| Real processes: `links/one-slow-uplink-scaled` | All; 48 and 53 of 100 before | 16.2 and 12.2 s; 55 s before |
| Real processes at 1/32: one of 10 full nodes with 150 Mbit/s up; 100 labs | All | 9.0 and 9.5 s, against 8.7 and 8.6 s |

## The roofline

| Case | Limit | Measured |
|---|---|---|
| `sync/ordinary-day`, the payloads | 15 copies of 8.8 GB over 41.8 Gbit/s: 25.3 s | The links are about 95% full from 2 s after the first publish. The rest is the busiest holders' bytes |
| The same, the aggregate | 600 copies of 20.6 MB: 2.35 s | The uplinks are full throughout, and the slowest 1% follow the decision by 2.6 s |
| `links/400m-10-gbit` | 31.3 GB per node: 25 s | All accepted. 30 s from the first publish to the cut, 84% of the link rate, with a disk of 4 GB/s. With the simulator's 1 GB/s, about 37 s |

With 10 full nodes the aggregate alone takes 10 s, because light nodes serve nothing.

## The seeds no longer find the reverted fix

With hedged requests and the marking of slow receivers removed, scenario seed 1,237 used to lose an update. None of the 36 loaded seeds up to 2,000 that have a slow uplink does so now, also with first copies
spread evenly. The cautious first advice is the likely reason. Adding that advice to the mutant made four seeds fail, but the same four fail with the advice reverted alone, so that proves nothing about this fix.
The mutant moved to a fixed scenario, where a round takes 46 s instead of under 14 and loses no update. That is weaker than a lost update that is found at random. `TestSlowUplinkSeeds` now draws [harder cases](bugs/bug-slow-uplink-mutant-survives.md), in which it loses updates.
