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

## Not built

- **`O_DIRECT`** avoids page-cache allocation, but aggregation would then read 3.1 GB from the disk on the critical path.
- **Accumulating pieces as they arrive** would remove the last read. The clip needs the median over the accepted updates, which
  are known only after the decision.

## Checking reads

A bit that flipped on disk after the endorsement was aggregated and signed for. Verifying the Merkle proof again needs a whole chunk and SHA-256, while the aggregation reads 14 kB at a time.
So the node keeps a CRC-32C per 2 KiB in memory, taken while the verified chunk was there: 6 MB for a round of 3.1 GB. The checksums defend against the disk, not against peers.
