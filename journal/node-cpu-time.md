# The CPU time of a real node

**Problem.** On separate machines a full node of 600 used 24 to 27 CPU-seconds per round at true size, and 7.5 with sizes divided by 16. So about 6 s do not depend on the bytes. The simulator charges only a part of either.

Local figures are from a Zen 5 whose cores other processes shared, which changed their speed by up to a half within minutes. So two networks ran at the same time on the same cores, one with each change.
The **small network** has 20 full nodes, 2.5M parameters, 24 Mbit/s, 150 ms and `GOMAXPROCS=2`. Its CPU time repeats to about 3%, and its sync time to about 4%.

## Per byte

CPU-seconds per GB that a holder receives and forwards, from benchmarks on one core. The roofline is the speed of the libraries, and 0.1 for each copy by the kernel.

| Work | Roofline | Measured |
|---|---|---|
| TLS and sockets, both directions | 0.75 | About 1.3 |
| Verify, checksum and write | 0.75 | 0.77 |
| Read for sending | 0.15 | 0.15 |
| Audit: read, decrypt, fingerprint | 0.4 | 0.54 |
| Aggregate: read, decrypt, sum | 0.5 | 1.05 |
| **All** | **2.6** | **3.8** |

Encoding the update, the outer step and the model hash add 0.07, 0.05 and 0.19 s per round. So the code was already within twice its roofline, and the two gaps that mattered were outside these benchmarks:

| Change | Gain by itself |
|---|---|
| **The chunk file is synced within 250 ms of a write.** No audit precedes the closing, so the first verdict waited until the whole transfer was written. The simulator had always assumed otherwise | In a test program with 732 MB on a disk of 3 GB/s: the last fsync took 0.005 instead of 0.24 s, and the longest fsync of a log beside it 0.016 instead of 0.23 s. The separate machines write a tenth as fast |
| **A subflow's reader wakes once per 16 KiB** (`SO_RCVLOWAT`). A paced connection delivers two packets at a time | A receiver in its own process, 44 connections, writes of two packets: 6.3 to 2.8 s per GB at 880 Mbit/s, and 14.4 to 5.7 at 100 Mbit/s. Emulated links have no subflows |

*Wrong guess:* [that option had been dropped](lossy-paths.md) for lack of a gain, and again showed none in `BenchmarkPath`. There one busy process holds both ends and the path, so no thread ever sleeps.

## Per message

Shares of 13 profiles from 600 nodes on 75 hosts, divided by 16. They include the start, an empty round and a loaded one, 9.6 CPU-seconds in all.

| Work | Share |
|---|---|
| Gossip and the DAG: signatures 8%, admission 7%, of which the cuts' votes 3% | 25% |
| The rest of the event loop, half of it dispersal | 15% |
| Sockets, TLS and the readers' hand-over | 17% |
| The Go scheduler | 12% |
| TLS handshakes and dials: about 340 links per node, as each round draws a new ring | 8% |
| Chunks: verify, write, serve, audit, aggregate, reserve. Over a third is the first use of memory pages | 10% |
| **Not the product:** the link emulator without its socket calls | 3%, and its timers' share of the scheduler |
| **Not the product:** `--sample`, mostly while the node is idle. The runs of 0.4.0 did not have it | 4% |

No function of the project has 2%. A node of the small network exchanges about 2,300 messages each way, and `perf` gives 130 µs per pair to sockets, TLS, the emulator and context switches. The system calls alone take about 30 µs.

| Change | Gain by itself |
|---|---|
| **A timer slack of 1 ms for all threads.** After each file operation the runtime's monitor thread polls every 20 µs, and `pprof` does not show it | Small network: 10% and 11.5% less CPU time, and 6% with 0.4 ms. No change of the sync time or of a 3 ms path's rate could be measured. On the separate machines that thread had only 2% |
| A cut's approvals are counted from those of the previous cut | Evaluating the cuts was 17% of a node's time during the vote, and a third of that were approvals. Together with the whole stripes of the holders, it fell from 2.7 to 1.0% of the profile |
| AVX2 for the differences of two labs' signatures, and sketch signs by words | `BenchmarkComputeAnomalies`: 0.69 to 0.54 s, in one pair. Every node runs it after each model |
| One write to the chunk file at a time | Threads that spun on the file's lock were 2.7% of one flood's profile |
| The link times of the last config skip the weak map | They were 0.7% |
| No WAL fsync for the decision, and none of a directory on the event loop | [Three sequential fsyncs fewer](bugs/bug-slow-fsync-delays-decision.md), with the first change above |

The simulator follows the chunk store. An audit job's verdict comes after the longer of its computation and its fsync, because `auditBatch` runs both at once, where the simulator had added them.
Pieces that the background fsync has covered wait for none. With the default fsync of 2 ms, that shortens an audit batch by at most 2 ms. With 5 s and 7 full nodes, this and the removed fsync of the decision took a simulated round from 56 to 54 s.

Auditing each piece at once had made every step of dispersal start an fsync, which cost 3.5%. A node with a backlog now submits its pieces less often.

## What failed

| Attempt | Result |
|---|---|
| AES-CTR with VAES ("update: decrypt with VAES") | 15 instead of 6.5 GB/s, and 0.37 s per GB over audit and aggregation: 2% of a node at true size. Removed [again](kernels.md): that does not justify a second implementation of a cipher |
| SHA-256 of 16 chunks in AVX-512 lanes, for models ("merkle: hash the chunks of a blob in AVX-512 lanes") | Step and hash take 0.16 instead of 0.25 CPU-seconds at 40M parameters, and 0.18 instead of 0.27 s on 8 cores at 250M. Removed for the same reason. No library was measured for either |
| At most 400 batches per second in the event loop | No gain. A fixed pause of 3 ms gained 7% in one run, but delays every call |
| Huge pages for the heap | No gain, and 20 MB more RSS |
| Profile-guided optimization from the real profiles | No gain in two pairs |
| `fdatasync` for the chunk file | The same latency, on an ext4 without a journal |
| The fingerprint's loop in a function of its own | 7.9 instead of 9.4 GB/s |
| Keeping the results of the previous cut's endorsements | It would skip 26 to 37% of the counts, in two simulations of 201 nodes. Not built |

## What stands in the way

**The number of messages and events.** At 600 nodes a round has 12,000 events and 6,500 notes, and the cost of each is spread over cold caches, two system calls and a wakeup. Only the protocol can send fewer.
`GOMAXPROCS=1` saves 17% in the small network, because the scheduler wakes a second thread for most messages. A poller of our own could save part of that, at most 12% on the separate machines; it was not built.

**The event loop waits for its own fsyncs.** On those machines they stalled the median node for 0.2 s per round, and the 90th percentile for 0.5 s.
