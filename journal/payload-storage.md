# Payload storage

**Problem.** A full node writes 3.1 GB of chunks per round, fsyncs them before it endorses, and reads them about three times:
to serve, to audit and to aggregate. The budget for the whole process is 25 CPU-seconds and 2 GB of RSS, so the chunks
cannot stay on the heap.

## First design: a checksummed log per round

The chunks went into the same append log as the WAL, one new file per round, deleted once the model was certified. A profile of
a full node (15 full nodes on 6-core VMs, 150 labs, 40M parameters, 0.8 GB received per round, three rounds) showed:

| | CPU-seconds of 42.8 |
|---|---|
| `pwrite` of the log | 10.5 |
| SHA-256 | 3.6 |
| `pread` | 2.9, of which 1.5 into freshly allocated messages |
| AES-GCM | 2.2 |
| Copying out of TLS into freshly allocated messages | 1.5 |

Writing cost more than all cryptography. The first guess was the log's CRC, but that was 0.3 s. `dd` on the same VM, writing 1 GB
in blocks of 260,700 bytes with a final fsync, found the cause:

| | System time |
|---|---|
| New file, 5 s after the previous one was deleted | 2.85 s |
| New file, immediately after the previous one was deleted | 0.50 s |
| Overwriting the existing file | 0.30 s |
| Deleting the file | 0.12 s, 0.21 s elapsed |

The VM returns free pages to its host, so every new page-cache page faults in the hypervisor. tmpfs behaved the same (3.9 s
against 0.3 s). On bare metal the gain would be nearer the second row against the third.

## Chosen: one reused file of fixed-size slots

The file of a certified round is renamed and overwritten by the next round. It needs no checksum, header or torn-tail repair,
because every slot already carries a Merkle proof whose leaf covers the round. Recovery verifies all slots in parallel and ignores
those that fail. Corruption now costs one chunk; with the log it cost the whole round's chunks.

Message buffers of 257 KiB are pooled in the same change, on both the sending and the receiving side.

| Per round, median full node | Log, no pool | Reused file and pool |
|---|---|---|
| CPU-seconds in rounds 2 and 3 | 13.8, 12.6 | 10.5, 10.1 |
| CPU-seconds in round 1, which creates the file | 19.3 | 18.7 |
| Peak RSS over three rounds | 947 MB | 749 MB |

The two changes were measured together. By the profiles, the file saves about 2.4 s per reused round, and the pool the rest and all of the RSS.

The cost is that an idle node keeps one round of disk space. The file is truncated when a round uses under 80% of it.

## The CPU target is still missed

At true size a warm round costs 31 CPU-seconds on the median VM, against a target of 25. Three guesses did not close the gap:

- **The link emulator.** Running on the hosts' own traffic shaping instead gave 29 s.
- **Lock contention and unaligned writes.** In a test program, six writers took 0.63 CPU-seconds per GB. A mutex gave 0.67, page-aligned slots 0.65, and both 0.58.
- **Longer announcement batches** (50 ms from 50 chunks per second on) were meant for spread publishing, which costs 42 s. The runs with uneven links
  took 44 to 45 s with them. They are a different workload, so there is no evidence of a gain.

What remains is spread over system calls, TLS, SHA-256, the scheduler and the kernels. Kernel TLS with `sendfile`, or mapping the chunk file, would remove copies, and
neither fits behind the file-system interface that the crash tests use.

## The whole path, in 0.3.0

A warm round cost one of 45 full nodes 34 CPU-seconds for 3.4 GB in and as much out, against a target of 20.

**Roofline,** in CPU-seconds per GB received and forwarded, from benchmarks on a busy AMD EPYC (Zen 5): AES-GCM twice 0.74, SHA-256 0.85, one decryption 0.11,
five copies by the kernel 0.6, aggregation kernels 0.4. That is 2.7, or 9 s per round.

**Method.** `localnet` with 7 full nodes at 500 Mbit/s, 17 light nodes at 100 Mbit/s, 100 ms, 40M parameters and 30 stripes, on 6 cores with ext4 and `GOMAXPROCS=4`.
A full node receives 172 MB per round. Cells are milliseconds per full node in rounds 3 and 4, by the call stacks of `perf`: medians of three alternating runs.
Commit 5e22797 also has changes to the protocol.

| | 59d49de | 5e22797 | With BLAKE3 and AVX2 decoders (`kernels.md`) |
|---|---|---|---|
| Whole process (range) | 2,508 (2,495 to 2,673) | 2,070 (1,892 to 2,100) | 1,839 (1,791 to 1,856) |
| Scheduler and monitor thread | 443 | 343 | 362 |
| Receiving: system calls and TLS | 267 | 217 | 227 |
| Sending: TLS | 128 | 112 | 114 |
| Sending: system calls and the link emulator | 254 | 201 | 205 |
| Verifying chunks | 144 | 125 | 57 |
| Writing and syncing the chunk file | 87 | 58 | 61 |
| Audit | 144 | 99 | 98 |
| Aggregation | 202 | 139 | 136 |
| Event loop | 144 | 121 | 125 |
| PUT, with its client | 208 | 169 | 140 |
| Results and the aggregate's file | 157 | 101 | 106 |
| Model hash | 254 | 237 | 94 |

Without the last three rows and the outer step, which do not grow with the labs, that is 10.7, 8.8 and 8.4 s per GB: still three times the roofline. The emulator's own code takes
about 4% of the process, and its timers an unknown part of the scheduler. One run on tmpfs gave 2,493 for 59d49de, so the file system does not matter.

| Change | Gain by itself |
|---|---|
| Socket calls that do not wake the monitor thread (`transport.md`) | 90 ms here; 11% with 19 full nodes |
| AES-CTR with VAES (`kernels.md`) | 0.25 s per GB |
| Collecting garbage after a round, without returning the pages to the system | About 80 ms of page faults and `madvise` per round |
| No copy of the own payload, the results or the aggregate | Not timed alone. RSS fell from 570 to 530 MB, although the pages are kept |
| The IEEE CRC-32 instead of CRC-32C | 19 instead of 13 GB/s on 2 KiB blocks: 0.1 s per GB |
| One write per chunk, also in the emulator | 15% of the cost of receiving and of socket writes in the median pair of three, and nothing in the worst |
| The spare file shrinks by a sixteenth per round; the reservation writes 256 KiB at a time | Not measured alone. Extending a file costs 0.4 to 4.6 s per GB, and overwriting it 0.1 |

**Wrong guesses.** Chunk-file writes were 31% of a first round, but are 3% of a later one. A test program found no gain from `fdatasync` or aligned slots: 0.09 to 0.10 s per GB for
the writes and as much for the syncs, in every variant. A fingerprint loop over whole groups gained 20% of 0.2 s per GB, and was dropped.

**What remains is mostly per message, not per byte.** With 19 full nodes at 80 Mbit/s, a node sent about 7,000 small messages for 484 chunks, 3,800 of them chunk announcements and requests.
A small message that finds the process idle wakes two threads, and costs both ends about 0.3 ms in all. Next: fewer announcement batches, and fewer gossip announcements and checksums.

### 45 full nodes on one machine

45 full nodes at 300 Mbit/s and 35 light nodes at 100 Mbit/s, 100 ms apart, with true-size updates, on 32 otherwise idle cores with tmpfs and `GOMAXPROCS=4`. A full node receives 430 MB,
an eighth of the target's bytes. Cells are round 2 of three alternating runs, in seconds. All updates were accepted.

| | CPU, median full node | Sync time, full nodes | Sync time, light nodes |
|---|---|---|---|
| 0.2.0 | 6.42, 6.05, 6.21 | 12.2, 12.4, 12.5 | 16.1, 16.3, 16.4 |
| 5e22797 | 6.15, 6.01, 6.27 | 12.7, 13.1, 12.9 | 13.3, 13.6, 13.4 |
| 5e22797, on a host with contention | 6.48, 6.08, 6.30 | 12.8, 13.4, 13.2 | 13.4, 13.9, 13.8 |
| With BLAKE3 and AVX2 decoders, on that host | 6.02, 6.28, 6.11 | 13.2, 13.6, 13.0 | 13.6, 14.2, 13.5 |

So the CPU time is back at that of 0.2.0, which projects to about 30 s with 600 labs, and the target is missed. With 90 labs on one shared ext4 disk, 59d49de did not finish two rounds in 170 s.

### Protocol version 3

The target is 24 CPU-seconds per round, and it is missed. 13 full nodes at 150 Mbit/s and 37 light nodes, pieces of the true 244 kB, tmpfs, `GOMAXPROCS=2`, all on three busy cores.
In rounds 2 to 4 of three alternating runs, the median full node used 1.15 to 1.28 s with 0.3.0 and 1.13 to 1.24 s now, for 79 to 92 and 79 to 83 MB. So a round of 45 full nodes still costs about 34 s.

| Work that grows with the bytes, in CPU-seconds per GB received, from one profile | Measured | Roofline |
|---|---|---|
| Socket calls, with the emulator's | 1.5 | 0.25 |
| TLS, both directions | 1.0 | 0.74 |
| SHA-256 of chunks | 0.95 | 0.85 |
| Chunk file: one write, three reads, four checksums | 1.9 | 0.4 |
| AES-CTR, twice | 0.7 | 0.11 |
| Fingerprint, audit checks and aggregation kernels | 1.6 | 0.4 |

The event loop and the scheduler add 2.7 s per GB in so small a network. Reaching the target takes 3 s per GB, and no one item has that.

| Change | Gain by itself |
|---|---|
| The fingerprint reads a piece by groups. A variable width had kept the block's accessor from being inlined | 2.0 to 4.2 GB/s: 0.27 s per GB, which undoes a regression |
| Fewer polls of a group's sockets ([lossy paths](lossy-paths.md)) | About 1 s per GB on real paths with low rates per peer; none under the emulator |

Together, sending chunks outside TLS (about 1.3 s per GB), mapping the chunk file (0.7) and the removed BLAKE3 and VAES kernels (0.65) would come close. Each has the drawback that is listed below or in `kernels.md`.

## Not built

- **Mapping the chunk file** reads and checks a GB in 0.05 to 0.08 s instead of 0.12, and would save up to a quarter of the aggregation. Its pages would count as RSS.
- **Auditing on arrival** would save one read and its check, 1% of the process.
- **Reserving more than the sure stripes** helps only a node's first rounds, and costs those without faults.
- **Sending chunks outside TLS** would save about 8%. They are sealed and have proofs, but an attacker on the path could then make an honest peer look faulty.
- **`O_DIRECT`** avoids page-cache allocation, but aggregation would then read 3.1 GB from the disk on the critical path.
- **Accumulating pieces as they arrive** would remove the last read. The clip needs the median over the accepted updates, which
  are known only after the decision.

## Checking reads

A bit that flipped on disk after the endorsement was aggregated and signed for. Verifying the Merkle proof again needs a whole chunk and SHA-256, while the aggregation reads 14 kB at a time.
So the node keeps a CRC-32 per 2 KiB in memory, taken while the verified chunk was there: 6 MB for a round of 3.1 GB. The checksums defend against the disk, not against peers.
