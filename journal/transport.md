# Transport

**Problem.** A full node exchanges thousands of small, latency-sensitive messages and gigabytes of payloads per round with
peers that may be frozen, behind NAT or hostile. Up to 1,000 such processes must also fit on one test machine.

## TLS over TCP, not QUIC

Two pinned processes on loopback, mutual Ed25519 certificates, Go 1.26, AMD EPYC, on a loaded machine (good to about 1.5x):

| | TLS 1.3 over TCP | quic-go v0.66.0 |
|---|---|---|
| Bulk, GB per CPU-second | 0.7 to 1.2 | 0.31 to 0.35 |
| Receiving 300 B from idle | 41 to 76 µs | 56 to 90 µs |
| RSS per idle connection | 14 to 17 KB | 57 to 59 KB |
| Handshake CPU per end | 0.8 to 1.1 ms | 2.5 to 2.9 ms |

QUIC's independent streams would have spared a second connection, but it costs 2 to 3 times the CPU per byte. It lost on lossy links
too ([lossy paths](lossy-paths.md)).

## Decisions

These were reasoned, not measured against each other.

- **Two connections, not one with priorities.** Priority in user space cannot overtake what already sits in the kernel's send
  buffer: 4 MB is 1.6 s at 20 Mbit/s. A second connection costs one handshake and is opened only for payload neighbours and calls.
- **Calls use the control connection,** except for responses above 4 KiB. On the bulk connection a request of 50 bytes waited behind all the chunks that the caller owed that peer.
- **A full control queue closes the link; it never drops a message.** Gossip can then assume that what it sent has arrived, and
  needs no acknowledgements or retransmission. The hello after reconnecting repairs the state.
- **Symmetric topologies need no inbound slots.** With a plain inbound limit, 199 faulty nodes can fill the slots of all 401 honest
  ones. So a node always accepts the peers that it requests, the base graphs are symmetric, and other peers get in by evicting the oldest.
- **Timeouts count sweeps of one 1 s timer**, not elapsed time. There is no timer per connection, and a process that resumes from a pause
  does not expire its peers before it has read their data.
- **The frozen-peer timeout is long (30 s).** A keepalive every second on 64 links would cost about 0.8 CPU-seconds per 120 s round at 50 µs per
  send or receive, twice the whole control budget. Gossip routes around a frozen neighbour within one repair timeout, without waiting for the transport.
- **Ciphertext is coalesced below `crypto/tls`**, which otherwise makes one system call per 16 KB record.
- **X25519 only.** The default hybrid key exchange adds over 2 KB per handshake. Nothing on the wire is secret from roster members, and
  everything that counts is signed.

## Socket calls and the monitor thread

`perf` showed 14% of a full node's CPU time in the Go runtime's monitor thread, which `pprof` does not sample. Package `net` announces each read and write as a call that may block.
In an idle process that wakes the thread, which then polls every 20 µs. A non-blocking socket needs none of this, so on Linux the transport makes raw system calls through `syscall.RawConn`.

One network of 19 full nodes at 120 Mbit/s ran both variants at once, each on about half of its nodes. Cells are milliseconds per node and round, at true size.

| `GOMAXPROCS` | Monitor thread: `net`, raw | Whole process: `net`, raw |
|---|---|---|
| 4 | 364, 80 | 2,593, 2,322 |
| 2 | 395, 106 | 2,736, 2,423 |

The cost: that thread also preempts goroutines, and now sleeps until the next timer or file operation. The transport's sweep bounds this to 1 s, and aggregation, audit and the outer step start with a file operation.

A timer slack of 1 ms halved the thread's time in one run, but only the process's parent can set it for that thread.

## Accepted weaknesses

- TLS 1.3 sends the server's certificate before it sees the client's, so a stranger who knows the network id learns the node's public key,
  which is in the genesis file anyway.

## A wrong guess

If both ends dial at once and one hello is delayed past the other's whole exchange, the late connection replaces the live one,
as a restarted peer's must. I expected that race to be rare. With 600 processes starting on 32 cores, the first node log that I read
showed it three times. The end with the lower key now refuses to replace a link that it dialed in the last 3 s.
