# Emulating links inside the node's process

## Problem

The sync time depends on links: 1 Gbit/s and 100 ms between full nodes, 20 Mbit/s up from a lab. Loopback has neither cap
nor delay. `tc netem` needs root and a namespace per node. A proxy process would carry every byte twice and would be the
bottleneck with 1,000 nodes. Neither was built.

## Design

Each worker wraps its own sockets. The sender applies the upload cap, the window and the delay, and the receiver applies
the download cap. No timestamp crosses the wire, so the same code works across hosts. A partition is enforced only by the
nodes that are cut off, in both directions, so the launcher tells 180 processes and not 600, and hosts need no coordination.

A cap is a virtual clock shared by a node's connections. A backlogged connection sleeps once per quantum of link time. A
connection that has been idle overtakes the backlog, as in fq_codel. Without that, a control message on a 20 Mbit/s link
would wait 210 ms behind one TLS record of each of 32 streams (computed). With it, the test measures under 8 ms.

## Cost

`go test ./internal/localnet/link -run '^$' -bench Loopback -cpu 2`: 16 streams, CPU time of both ends, on a shared machine
with a load average of 40 to 100, so use the ratios.

| Variant | CPU-s per GB | Rate |
|---|---|---|
| Plain sockets, flat out | 1.1 | 12 to 14 Gbit/s |
| Wrapped, no cap | 1.2 | 12 to 13 Gbit/s |
| 1 Gbit/s and 100 ms, 2 ms quantum, one write per segment | 3.4 to 3.8 | 928 Mbit/s |
| The same with `writev` and socket buffers that scale with the window | 2.9 to 3.4 | 933 Mbit/s |
| 4 ms quantum | 2.9 to 3.2 | 933 Mbit/s |
| 8 ms quantum (chosen) | 1.6 to 2.0 | 933 Mbit/s |

The rates include 0.15 s of dial and delay in a 2.3 s transfer. I expected the copy into the delay queue to dominate. It
was 4% of the profile; system calls and wake-ups were 70%. `writev` gained little, because few segments are due at once.

The launcher itself uses 0.7 CPU-seconds per round for 1,000 processes (31 full nodes), and 12 s at the end to read every
round from every API. That reading waits until the end so that it cannot disturb the timings.

## Known errors

- A reader gets one quantum before it pays for it, so a transfer over k connections can end up to k × 8 ms early.
- Bytes in the delay queue die with their process. On a real network they would still arrive.
- No slow start, and loss only delays: a new or idle connection is faster than a real one.
- Socket buffers hold at least 192 KiB per connection at any scale.
- A node's reported CPU time and RSS include the emulation.

## Priority by kind

A flow was sparse by its size alone. A scaled chunk has 4 to 15 kB, so it counted as sparse too, and control messages, which do not shrink, exceeded an eighth of a scaled link.
With 40 real nodes finality was 1.5 to 2.0 s, against 0.7 to 0.8 s in the simulator. The transport now marks its bulk connections, which never have priority, and any other may use half of the link.
A real link without fair queueing gives no priority: there the transport keeps the queue near 50 ms ([lossy paths](lossy-paths.md)).
