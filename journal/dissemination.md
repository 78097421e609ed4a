# Disseminating events

The admission limit, the stall and the overload rules have changed since: see `resource-layer.md` and `control-plane-cost.md`. So have the repairs: see `slow-relays.md`.

**Problem.** At 600 full nodes each node needs about 3,500 events and notes per round, about 1 MB, and finality is three
disseminations in sequence. Receiving an item from all 12 neighbours breaks the budget of 2.5 MB. Asking for each item triples the delay per hop.

## Options

All three were built: commit 09b7f4a, selected by `JINHOLLOW_GOSSIP`; c606bd8 adds the tick variants. a01977e removes the losers.

- **Push:** send each item to every neighbour that is not known to have it.
- **Pull:** announce heights on every tick, and request from the first announcer.
- **Trees with lazy repair:** subscribe to each creator at one neighbour, announce lazily to the rest, and request what does not arrive.
  Plumtree learns its tree by flooding first. Here the base graph is public, so a breadth-first search gives shortest-path trees before the first message.

Simulated, 100 ms round trips, computation free (`go test ./internal/gossip -run '^$' -bench Round -benchtime 1x`), per node:

| | Push | Pull | Trees |
|---|---|---|---|
| 100 nodes: finality; kB; messages | 0.39 s; 971; 1,247 | 1.17 s; 130; 1,844 | 0.43 s; 118; 524 |
| 100 nodes, 30% frozen mid-round: finality | 0.48 s | 1.44 s | 0.95 s |
| 600 nodes: finality; kB; messages | not run | 2.32 s; 1,002; 1,328 | 1.01 s; 1,003; 707 |

Real processes, 600 nodes on 4 hosts of 8 cores, second round, one run each at c606bd8. Each variant had its own hosts, whose speed differs by
more than most of the effects, so trust the counts and not the times.

| Variant | Control MB, p50 | Messages | Duplicates | CPU s, p50 | Finality s, p99 |
|---|---|---|---|---|---|
| Push | 11.1 | 2,154 | 26,986 | 1.23 | 14.8 |
| Pull | 1.34 | 2,170 | 260 | 1.06 | 12.2 |
| Trees, 62 ms tick | 1.36 | 1,630 | 203 | 1.12 | 11.7 |
| with a fixed repair timeout | 1.59 | 1,618 | 873 | 0.84 | 10.0 |
| with a 20 ms tick | 1.35 | 1,798 | 274 | 1.07 | 13.1 |
| with a 250 ms tick | 1.29 | 1,014 | 169 | 0.98 | 11.2 |
| with 20 ms + 1 × lag | 1.48 | 1,428 | 255 | 1.32 | 13.9 |
| **with 20 ms + 3 × lag** | 1.27 | 985 | 168 | 0.88 | 9.3 |

Trees have the latency of push and the bytes of pull. Push wins only right after a mass failure, by one or two repair timeouts, for 8 times the bytes in every round.

## The repair timeout

I assumed that a fixed timeout of 450 ms would rarely fire without faults. On a saturated machine a hop takes longer than that,
and every needless repair also moved a subscription off the shortest path. Two rounds each, 600 processes on one shared machine:

| Timeout | Duplicates per node | Control MB, p50 |
|---|---|---|
| Fixed | 3,016, 3,081 | 2.62, 2.96 |
| Plus 8 times the lateness of the node's own ticks | 993, 754 | 1.88, 2.10 |
| **Plus 1/32 for each duplicate, up to 8 times** | 136, 181 | 1.54, 1.71 |

I expected lateness to win, because a peer cannot forge it. But it shows that this node is slow, not that a node three hops up is. A
duplicate is direct proof of a needless repair. The price is that a faulty neighbour can raise the timeout to its cap, 3.6 s at 600 nodes, and a
faulty upstream can hold each item for just under that. No adversary in the test network does both; the effect on finality is not measured.

## The tick

With free computation at 600 nodes, ticks of 20, 62 and 150 ms give a finality of 0.62, 1.01 and 1.84 s for 974, 707 and 531 messages.
A node with its own core needs the short tick and a saturated machine the long one. So the tick is short, and grows with the measured lateness of ticks.

The first version of that had a bug which no real run revealed. An own event after an idle period armed the timer with the last known time,
which read as several hundred milliseconds of lag and stretched the ticks exactly when a witness had to spread. It showed only when the simulated
100-node finality went from 0.43 to 0.69 s after a change that should have lowered it. Lag is now measured from received messages only
(d9efd19): 0.37 s, and 0.74 s with 30% frozen. At 600 nodes the figures are 0.62 s and 2.6 s.

## Neighbours

The plan was to rotate neighbours on lack of progress. But faulty neighbours can relay everything inwards and nothing outwards, and events are emitted
too rarely for a node to notice that its own are not seen. So one extra neighbour always rotates, four times per period. Faster rotation needs
2 s without any new item; rotating on a merely slow round would add handshakes to an overloaded network.

## Recovery after a network fault

The duplicate count above never decayed. After a period of delays every node kept a repair timeout of 3.6 s, and 44% of the moved subscriptions went
to silent nodes. At 271 full nodes and the default period there was no certificate within 60 s.

Duplicates now count per neighbour, the median sets the timeout, and it halves every second. A few faulty neighbours can no longer raise it. A subscription moves to a base
neighbour that has not failed a repair. The same plan then certified 11.3 s after the deadline, with a vote of 1.5 s; at 600 full nodes the vote took 2.9 s. That also includes the
[shorter wait for leaders](stopped-leaders.md) and a cut that stops waiting.

At 100 full nodes the longest vote of four seeds is 1.0 s, and 2.3 s without the decay. Without the preference for reliable neighbours and the link notes it is 0.5 s,
so those two show no gain in this plan.

## Budgets for a neighbour

A validly signed note with a gap in its sequence was verified on every repeat, and one of four full nodes delayed a decision by 82 s that way. Dropping such notes
fixes one of many cases: a 1 MiB message of empty fields decoded to 73 MB, a greeting of 10 bytes cost a pass over all streams, and a new link renewed the send budget.
So all input is charged to one budget per neighbour and round, and refunded for each new item. A new message type is then bounded without a rule of its own.

## Trees of least delay

Trees of fewest hops cross between sites several times where once would do.

| Option | Verdict |
|---|---|
| Choose near neighbours | Faulty nodes surround a victim by renting hosts beside it |
| Neighbours advertise their delay to each creator | One faulty neighbour attracts every subscription by advertising zero |
| **Each node signs the round trips of its base links, and a link counts with the greater claim** | The neighbours stay pseudo-random. About 50 kB per node and round at 600 |

Simulated finality with free computation, at three sites 100, 180 and 250 ms apart (`go test ./internal/protocol/gossip -run '^$' -bench ThreeSites -benchtime 1x`):

| Full nodes | Fewest hops | Least delay | Least delay, and f nodes claim no delay |
|---|---|---|---|
| 61 | 0.65 s | 0.36 s | 0.95 s |
| 150 | 0.87 s | 0.44 s | 0.88 s |
| 600 | 1.26 s | 0.59 s | 1.68 s |

Three crossings of the longest link take 0.375 s. I expected false claims to cost little, since they need two faulty ends. But those links look like free
crossings and attract most paths, so a full attack is up to 1.5 times slower than trees that ignore delay.

## Late ticks

A busy node lengthens its tick to send larger batches. One late tick was enough for that, and slowed every later hop. Now only sustained lateness does.
With 40 real nodes and a round trip of 100 ms, in three alternating runs, finality fell from 0.61-0.77 s to 0.45-0.63 s.

## A node that is short of CPU

On 240 saturated cores, 24 of 599 updates were lost, and one node received 4.5 times the median bytes (`scale-out.md`). That reproduces with 100 processes that
emit 6 events per second, if four of them share a core with a busy loop. There were two causes.

- Items waited in the node's input queue while the repair timers ran, so it requested them again from other neighbours.
- A full node reveals its key once it has admitted a quorum of deadline events. The others wait 3 s for a key, and this node lagged by more.

Receiving an event now only queues it. A tick verifies 256, and queued events count as held. A node that is behind requests no repair and no parent by position, and lets no pending
event expire. The loop reads input for as long as its last output took. The backlog also shows the closing: a quorum of signed deadline events is all that a light node gets.

One run of two rounds each, on tmpfs with `GOMAXPROCS=1`. A healthy node used 8% of a core, and received 5.5 to 5.9 MB in round 2.

| Share of a core | Version | Updates lost, of the slow nodes' 8 | Most bytes received, MB |
|---|---|---|---|
| 2.5% | Before | 8 | 25.6 |
| 2.5% | Backlog, with 8 times the repair timeout while behind | 0 | 6.8 |
| 1.4% | The same | 8 | 18.0 |
| Under 2.5%: tests shared the core | Backlog, and no repair while behind | 5 | 7.8 |
| 1.4% | Backlog, 8 times the timeout, and the key revealed from the backlog | 3, and one missing that was not timely | 17.8 |
| 1.4% | And no repair while behind, and at most 5 ms of output between inputs | 2 | 6.3 |

The 5 ms limit is not kept: in its only run a healthy lab did not publish in round 2, and the limit can expose a half-opened round in the node's snapshot.
That it was the cause is not shown. At 1.4% one tick takes most of a second, so the others' timeouts of 3 s still expire.

## Keys on the trees

Flooding delivered each key 12.6 times. A full node's key now follows that node's tree, and the other neighbours get 4 bytes that say so. One that has not
answered in kind gets the key after one announcement interval. In `scale/600-no-faults`, simulated, keys fell from 514 to 70 kB per node.

## What did not help against `repeat_messages`

With f flooders, `sync/repeat-messages` takes 11.8 s against 5.1 s, and `repeat-messages-at-deadline` 13.3 to 13.6 s against 8.1 s. The target is a factor of 2.
The downlink is the limit: a node receives 51 MB of payloads instead of 32, because the flooders serve few, and 28 MB of their messages, at 6.25 MB/s.

| Attempt, in seconds per round of one run | Early publishes | At the deadline |
|---|---|---|
| A burst of 1.4 MiB of useless input instead of 8, and a growing refusal | 18.0 to 19.9 | |
| That burst, and a disconnected peer is ignored on every channel for 1 to 32 s (8f390e7) | 23.6 to 43.5 | 6.1, 7.1, with the growing refusal |
| That burst, and it is ignored only as a source of chunks and results | 8.4 to 13.1 | |
| The old burst, and a tenth of the budget for resending | 11.7 to 12.7 | |
| The same, and no chunks to or from a wasteful peer | 11.2 to 13.4 | |

None is kept. Refusing a flooder delays its own header, and a round with early publishes closes only when it has every header.

## Links that are lost during the round

A node signed one links note per round, 2 s after opening it. If a node crashed later, the trees still led through it, and each creator's first item paid for the repairs. That item is the
header. With a tenth of the nodes crashed 5 s before the publishes, at three sites and with free computation, this is the time until every node has every header:

| Full nodes | One links note | A further note for a lost link | And new notes replace repaired routes |
|---|---|---|---|
| 80 | 0.76 s | 0.27 s | 0.15 s |
| 300 | 1.06 s | 0.72 s | 0.19 s |
| 600 | 1.51 s | 0.80 s | Not run |

The advice to trainers allows 1.25 s, but a header needs only f+1 nodes in that time, so this does not show that updates were lost.

**Wrong guess:** that the note is enough. It travels on the broken trees itself, and the repairs that it causes had pinned the subscriptions to arbitrary paths.
A frozen node keeps its links until the transport's timeout of 30 s, so it still costs the repairs.

## The number of neighbours

600 simulated full nodes with round trips of 100, 175 and 250 ms, in which a link has the greater of its ends' values:

| Base neighbours | Finality with free computation | Gossip bytes | Messages | Finality of an empty round, with CPU time and 30 nodes crashed |
|---|---|---|---|---|
| 12 | 1.01 s | 1.10 MB | 1,730 | 1.72 s |
| **16** | 0.90 s | 1.15 MB | 1,850 | 1.58 s |
| 24 | 0.83 s | 1.26 MB | 2,010 | Not run |

16 applies above 145 full nodes, where two hops of 12 cannot reach all. At 45 full nodes on three sites, real processes with spare CPU finalize in 0.73 to 0.90 s and the simulator in 0.83 to 0.89 s,
so the real processes have no hidden delay per hop.

The further links notes and the 16 neighbours together, in one simulated seed of `scale/600-ordinary-day`: finality fell from 1.35 to 1.07 s and the sync time from 8.26 to 7.88 s.
Control traffic rose from 3.2 to 3.4 MB.
