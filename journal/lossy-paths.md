# Long and lossy paths

**Problem.** Every figure up to 0.3.0 came from hosts that default to BBR, but most Linux distributions default to CUBIC, and an unprivileged process may
select BBR only if its module is loaded. One CUBIC connection carries about 6 Mbit/s at 175 ms and 0.1% loss. A true-size round then accepted 177 of 600 updates
on hosts that gave 400 without loss. Three more limits have the same cause, one TCP connection per neighbour: its send buffer of 4 MiB per round trip,
its restart with ten packets after a pause, and the queue that it builds in front of control messages.

**Method.** `BenchmarkPath` in `internal/transport` runs the whole transport on kernel TCP, across a TUN device that delays, drops and queues packets (`testing/netpath`).
The MTU is 1500. Both ends and the emulator share three cores of a busy EPYC, and each cell is one run of 12 s, so differences under 15% are noise.

## Designs

| Design | State |
|---|---|
| One connection, CUBIC | 0.3.0 on a stock host |
| One connection, BBR | One `setsockopt`, where it is allowed |
| QUIC, quic-go v0.66.0, with 64 MiB of flow control | Commit "transport: add a QUIC endpoint for comparison", removed by the next one |
| **A group of parallel connections under one TLS session and one window** | Kept (`transport/tcp`). It also requests BBR |

| | CUBIC | BBR | QUIC | Group, CUBIC | Group, BBR |
|---|---|---|---|---|---|
| Mbit/s of 200 to one peer at 250 ms, no loss | 89 | 85 | 164 | 191 | 192 |
| The same with 0.1% loss | 7.5 | 63 | 4.7 | 197 | 181 |
| At 100 ms with 0.1% loss | 7.7 | 139 | 8.2 | 194 | 193 |
| At 100 ms with 1% loss | 1.5 | 108 | 2.5 | 66 | 176 |
| Mbit/s of 10,000 at 100 ms, MTU 32,000; all on three cores | | 243 | | 4,450 | 3,720 |
| Seconds for the first two chunks at 250 ms, no loss | 1.41 | 1.41 | 0.99 | 0.47 | 0.45 |
| Two chunks after a pause, 0.1% loss | 1.13 | 0.41 | 0.46 | 0.38 | 0.41 |
| Median control round trip in ms, on a path of 100 ms: 44 peers, 200 Mbit/s, a FIFO of 1 s | 514 | 247 | 203 | 157 | 159 |
| The same with 4 peers, 20 Mbit/s and a FIFO of 2 s | 554 | 227 | 178 | 159 | 158 |

The group columns are of its first version, except at 10 Gbit/s. The worst control round trip of a group is 0.5 to 1.4 s on those FIFOs, when all windows start at once. QUIC's was 0.3 s.

**QUIC loses because quic-go has only Reno,** in an internal package. A fork with BBR would be ours to maintain, at two to three times the CPU per byte ([transport](transport.md)).

## The group

- **Segments below TLS, not chunks over several TLS connections.** A subflow that lost a packet early sends about 10 packets per round trip, so a whole chunk on it would take seconds.
  It also spares 64 handshakes and keeps the order of messages. The receiver reassembles nothing: it reads the sockets in sequence order.
- **The sender polls `TCP_INFO`** and gives a subflow only what it can send soon. One goroutine does that for the whole group.
- **One window over all subflows.** Without it 1,000 connections would fill any queue. It shrinks at 50 ms of queueing or 2% of loss. If six reductions do not remove the delay, the queue
  is someone else's and no longer counts, so the group does not starve beside other traffic as LEDBAT does.
- **The number of subflows is fixed by the roster,** and they open with the link. Opening them on demand would cost the first transfer two round trips.

| Change | Gain by itself |
|---|---|
| A receive window of 512 KiB to 1 MiB from the start, by raising `SO_RCVLOWAT` for a moment. Linux sizes it by what is read, and nothing is read behind a gap | A first update at 250 ms and 0.1%: 2.9 to 1.8 s with CUBIC, 2.3 to 1.6 s with BBR |
| Only as many subflows as the window needs | 45 nodes with BBR and loss: 38.0 to 37.3 s, within the noise. I had blamed the spreading for BBR's deficit below |
| Ignoring one round trip after a reduction | 44 peers behind a queue of 10 ms: 143 to 149 Mbit/s became 174 to 177 |
| Three polls per round trip for small windows, and none after filling the window | Polling for 300 MB to 44 peers: 1.17 to 0.9 CPU-s with CUBIC, 0.72 to 0.36 with BBR |
| Pacing at 1.25 windows per round trip. With fewer subflows, a burst of CUBIC overflowed the queue and cost a retransmission timeout | A first update at 250 ms with CUBIC: 2.4 to 3.6 s became 1.6 to 2.2. The runs on separate hosts predate it |
| Not counting a reduction towards the six while the round trip falls by a tenth. Two groups on one uplink took each other's initial burst for foreign traffic | Two peers on 20 Mbit/s: the median control round trip exceeded 110 ms, instead of 73, in 10 of 80 runs, and then in none |
| Ending the doubling at half of the target delay, as HyStart does (dropped) | None: my first guess for that stall |
| A target of 30 ms (dropped) | Control 25 ms faster, but one peer at 250 ms got 120 to 150 Mbit/s, and real finality did not improve |
| `SO_RCVLOWAT` to wake once per segment (dropped) | None measurable |

## Separate hosts

Kernel TCP with an MTU of 1500 between VMs at three sites: 30 ms within a site, and 100, 175 and 250 ms between them. Nodes ran unprivileged, with CUBIC as the default.
Tunnels on the VMs' own cores carried the traffic, with a queue of about 50 ms, and processors differ up to twofold. Cells are the p99 of `sync_seconds`. Every update was accepted.

| 45 full nodes on 2 cores and 200 Mbit/s each, 555 light nodes on 18 hosts, a fifth of the size | No loss | 0.1% loss | Change |
|---|---|---|---|
| 0.3.0, CUBIC, on earlier VMs | 33 | 41, 42 | +26% |
| BBR not allowed | 32.3, 34.9, 35.1 | 30.5, 34.9, 34.7 | -2% |
| BBR allowed | 32.5, 36.1, 37.4 | 34.7, 38.5, 38.5 | +5% |

| 4 labs at true size, 1 Gbit/s; mean (range) of rounds 2 to 13 | No loss | 0.1% loss | Change |
|---|---|---|---|
| 0.3.0, CUBIC; three rounds, which one lab did not finish in time for the record | | 17, 34, 25 | |
| BBR not allowed | 2.95 (2.3 to 3.9) | 3.10 (2.6 to 4.2) | +5% |
| BBR allowed | 1.78 (1.4 to 3.0) | 2.27 (2.0 to 2.8) | **+28%** |

The lossless and lossy runs of the four labs used different VMs. An earlier commit on the same four VMs gave +12% without BBR and +52% with it.

A later version ran as four real processes in one network namespace, behind `testing/netpath`: 175 ms, 2 Gbit/s in all, BBR, and four cores for nodes and path together. Three alternating runs:

| 4 labs at true size | No loss | 0.1% loss | Change |
|---|---|---|---|
| Mean of rounds 2 to 7 | 2.82, 2.40, 2.52 | 2.71, 2.69, 2.59 | +3% |
| Round 1 | 5.2, 5.6, 5.0 | 6.4, 6.2, 6.5 | +21% |

The shared cores make the lossless run slower than on separate hosts, which can hide a loss's delay. So this does not refute the figure above.

**What is left.**

- The goal for BBR was +10%, and four labs miss it by 0.3 s. The last round trip of a transfer holds thousands of packets, so one is always lost, and the stream waits for it: once for the updates and once for the results.
  Only redundancy, such as parity segments, would remove that wait.
- With 45 nodes BBR is 4 to 12% slower than CUBIC. I did not find the cause. Its pacing timers took 5% of a node's CPU time on hosts that were 75% busy.
- Finality stays at 2.3 to 3.2 s there, against 1.3 to 1.6 s for 0.3.0 with CUBIC. Full links overflow the tunnels' short queues, about 1.5% of all segments are retransmitted, and control messages share that loss.
- A node spent 16 to 18 CPU-seconds on 660 MB in each direction there, with chunks of 49 kB. A sixth of that was interrupt handling and 8% polling. 0.3.0 was not measured on those hosts.
- A peer has at most 16 calls in flight, so blobs move at 4 MiB per round trip and peer.
