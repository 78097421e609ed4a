# One resource layer

**Problem.** Release 0.3.0 had eight rate limiters and six reactions to overload, on four signals. Each was added after a real run. The simulator's event
loop took no time and had no rate limits, so it could neither find a flood nor show that a rule was unnecessary. A review then measured that f nodes can occupy
the event loop for 3 to 5 s with valid events, across the deadline.

## What there is now

| Part | Replaces |
|---|---|
| `Bucket` | The limiters of the node, gossip, the DAG's admission and fetches, the quarantine, blobs, dispersal and the transport |
| `Budgets` | The node's per-peer limiter, and the disconnection of peers with redundant input |
| `Scheduler` | The inbox's fair queue, which the simulator now runs too |
| `Load` | The headroom with its idle scans and its 14 doublings, and gossip's own average of lateness |

Two inputs remain beside `Load`. The backlog's `IsBehind` is the state of a queue. Duplicates lengthen the repair timeout, and measure the network, not the node.
I removed them on trial. On saturated cores nothing changed, but with messages delayed by up to 4 s (61 nodes, four seeds) a node received 780 to 920 kB instead of
660 to 690, and finality rose by 0.15 s. So they stay.

## CPU time in the simulator

100 merged profiles of 150 real processes, four rounds, release 0.3.0:

| Per node and round | Measured | Charged |
|---|---|---|
| About 1,900 signatures | 44 ms | 25 µs each |
| Admission of 1,194 events | 14 ms | 3 µs + 60 ns per full node |
| About 1,800 inputs and their output | 60 ms | 10 µs + 4 ns per byte per input; 25 µs per `Ready`; 3 µs per message sent |

The split of the last row and the cost per byte are estimates. TLS, system calls and the collector run on other goroutines and are not charged. They are another 60% of the process,
so a host with one core needs `cpu_speed = 0.4`. Signatures outside the DAG's batches, such as those of certificates, are not charged either.

**Wrong guess:** that a window per connection bounds the simulated control traffic. The bytes of a closed connection stayed in the sender's port, so a flooder that reconnects built
a backlog of minutes, and `sync/repeat-messages` took 116 s whatever the receivers did. Five settings of the throttle with the same result gave that away.

## Events

| Option | Verdict |
|---|---|
| An allowance that grows with time, and cited events are exempt (0.3.0) | 490 events per creator at once, or 792 with one citation: 157,000 at 600 full nodes |
| A bucket of 32 at 4 per second | Rejected on paper. A node that opens the round later or is cut off stays behind a flooder for good, and so behind every honest witness that cites it |
| That, and the rate of 8 creators shared by all that lead | An honest node with many light labs would get 0.16 events per second beside f flooders |
| **16 free beyond the common height, a bucket of 16, rates in units of the honest event gap, and the citing creator pays** | 32 per creator at once, 6,400 at 600 full nodes, then 56 per second in all. The honest creators' 16 tokens each pay for a late node's deficit |

The backlog is served round-robin, but each tick's share is sorted by arrival again, because that order is topological and avoids pending events.

An honest node must also stay within that limit, because faulty labs decide how many events with headers it needs. It charges its own events to itself, and
copies headers only while it has half of its burst ([the finding](independent-check.md#review-of-the-control-plane-of-protocol-version-3)).

**Notes** got a limit in bytes instead of a rate. A rate needs notes to be held unverified or requested again, and their count is already capped. 32 KiB per stream takes
the attestations of f nodes from 53 to 6.5 MB at 600 full nodes. Their 25,000 signatures, 0.6 s, remain possible once per round, in slices that the scheduler charges to the senders.

## Which rules against fork bombs gain anything

Random plans in which all f nodes run `fork_bomb`, four in five timed to the cuts, with the plan's network faults. Each row removes one rule. Cells are the mean and the longest
time from the first cut to the certificate, in seconds.

| Removed | 16 to 25 nodes, 120 seeds | 40 to 49 nodes, 32 seeds | The same at 1/50 of the CPU speed | Kept |
|---|---|---|---|---|
| Nothing | 0.68, 5.8 | 1.19, 7.5 | 1.10, 2.5 | |
| The vote's higher and never falling fetch rate | 0.69, 5.8 | 1.22, 7.9 | | No |
| That, and the stall's restart and credit in each layer | 0.71, 6.6 | 1.13, 6.8 | 1.07, 2.7 | No |
| No stall in the first 3 s after the closing | 0.65, 5.8 | 1.09, 6.2 | | No |
| The rebuild after costly events | 0.68, 5.7 | 1.18, 7.5 | | No |
| All credit for progress | 0.72, 4.4 | 1.31, 6.5 | 1.53, 6.3 | Until the cut |
| The quarantine | 0.83, 5.9 | 1.25, 7.3 | | Yes |
| Lag shortens a stall | | | 1.11, 2.6 | Yes |

The last rule gains nothing in the simulator. With 100 real processes on two cores it took finality from 10.0 to 8.6 s in one pair of runs, and `fork-floods.md` has a
failure at 420 processes without such a rule. At 100 simulated nodes without network faults the timed bomb no longer enters the DAG (713 events, a vote of 1.0 s), also at a depth that the admission limit lets through.

**Banned forkers** are not followed, so a bomb cannot be repeated during the ban. A ban alone is not enough to exclude a creator: a lab can sign two headers while its node is
honest. And the exclusion must end if the vote needs the creator, because a ban is counted in rounds and can outlast the fault.

## `repeat_messages`

4 of 13 full nodes flood, on links of 50 Mbit/s. The sync times are in seconds, and the first figure is the round without the attack.

| Scenario | Simulated | Real, on two cores |
|---|---|---|
| `repeat-messages-at-deadline` | 7.9; 14.7 to 16.3 | 9.2; 13.3, 16.3 |
| `repeat-messages`, whose labs publish early | 4.7; 11.5 to 18.5 | 5.0; 11.6, 26.7, 27.2 |
| The same with 0.3.0 | | 6.2; 11.4, 11.5, 14.4 |

Every honest update was accepted, the peak memory rose from 162 to at most 255 MB, and a node received half as much flood as in 0.3.0. But the second row misses the factor of 2,
and is **slower than 0.3.0**. The time goes into waiting for the flooders' own headers: the round closes up to 20 s after the last honest publish, and is decided 4 to 9 s later.

**Wrong guess:** that reading slowly keeps a flooder's header and chunks. They wait behind its own flood, on its own full uplink. The disconnections of 0.3.0 emptied those queues and paused the flood,
which helped the flooder's lab. Any faulty lab can hold an early round until its deadline by publishing late, so the first row is the one that measures the defence. Four `silent` nodes cost 10 s there.

| Real rounds of the second scenario | Sync times |
|---|---|
| One budget for calls and messages, so that each message waited for the debt of 32 calls | 12.0, 20.3, 37.7 |
| **Separate budgets** | 11.6, 26.7, 27.2 |
| And a further byte costs 16 instead of 64; costs 4 | 11.1, 20.0, 19.7; 10.6, 21.2, 22.6 |
| And a throttled peer is disconnected once the round is decided | 11.2, 26.2, 19.2 |

| Free burst, cost per further byte | Simulated rounds of the second scenario, with one budget |
|---|---|
| **1 MiB, 64** | 11.5, 13.6, 18.5, 13.3, 15.7 |
| 1 MiB, 512 | 11.8, 18.4, 12.3, 23.0, 12.2 |
| 1 MiB, 8 | 13.7, 16.4, 16.2, 19.4, 16.7 |
| 8 MiB, 32 | 15.6, 18.5, 18.2, 17.3, 16.7 |

**Wrong guess:** that the throttle alone delays those headers. From the second attacked round on, the flooders also *published* 9 to 15 s after node 0. They had finalized the previous round
8 to 14 s late, because the requests of a call had moved to the control connection, behind up to 8 MiB of their own flood. A request now takes the bulk connection if that has the much shorter queue,
and they finalize 1 to 4 s late (once 7 s). That is not enough. One run per row, on four cores; most shared them with a second run or with builds:

| Version | Without the attack | Attacked rounds |
|---|---|---|
| 0.3.0, cores not shared | 5.4 | 11.7, 12.6, 12.3 |
| Before | 4.8 | 12.7, 21.6, 17.5 |
| The disconnections of 0.3.0 instead of the throttle | 7.2 | 12.8, 23.6, 20.9, 27.3 |
| A disconnection after every 4 MiB instead | 7.3 | 13.1, 24.1, 26.7, 21.9 |
| A throttled peer is disconnected at the certificate | 6.7 | 15.5, 18.3, 21.0 |
| **Calls avoid a long control queue**; the same with cores not shared | 5.9; 5.3 | 13.7, 19.8, 16.5; 13.8, 17.5, 21.1 |
| That, and the disconnection at the certificate | 6.4 | 12.0, 16.1, 18.4 |
| That, and the disconnections of 0.3.0 instead of the throttle | 5.9 | 12.0, 16.6, 21.2 |

So the scenario is **still slower than 0.3.0**, and returning to that release's disconnections does not restore its times. 14 to 17 s pass from the flooders' publishes to the decision, against 10 s in 0.3.0, and
several of their updates are rejected, which 0.3.0 all accepted. That points to the transfer of their payloads, and was not traced. [flooders.md](flooders.md) has the trace and the fix.

`repeat-messages-at-deadline` now takes 17.6 and 16.4 s against 7.8 s without the attack, and 19.1 and 17.1 s against 8.4 s on shared cores. That misses the factor of 2 as well.

**Rejected:** not waiting for the header of a peer that is over its budget. One mistaken honest node and f faulty ones would close the round on an honest lab, and a faulty lab can publish late anyway.
