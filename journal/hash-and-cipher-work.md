# Hashing and decrypting payloads

## Problem

In the [first real run at true size](where-the-time-goes.md) a full node used 22 to 27 CPU-seconds per round, and slow hosts were short of CPU. Of 332 profiled seconds, 23 went to the value digest, a second SHA-256 over every
piece; 13 to the segments' SHA-256; 12 to AES-CTR; and 24 to the aggregation, during which the vote took 3.5 s instead of 1.2.

## Options

`BenchmarkDataPath` in `internal/chunkstore`: one goroutine, pieces of 244 kB, a file that an earlier round has allocated. Seconds per GB in three alternating runs on a Zen 5.

| | Receive: verify, checksum, write | Audit: read, decrypt, check | Serve |
|---|---|---|---|
| Before | 0.79 to 0.93 | 1.49 to 1.71 | 0.10 to 0.13 |
| Own kernels (fdfe8d93): SHA-256 of 16 slices in AVX-512 lanes, and AES-CTR with VAES | 0.41 to 0.50 | 0.50 to 0.56 | 0.10 to 0.12 |
| **The value digest from a sample** | 0.75 to 0.85 | 0.41 to 0.52 | 0.10 to 0.12 |
| Floor: SHA-256 at 1.55 GB/s, AES-CTR at 5.3 GB/s, one copy and one CRC-32 | 0.75 | 0.29 | 0.10 |

**The own kernels lost.** SHA-256 ran at 4.6 GB/s instead of 1.55, also for model hashes, and AES-CTR at 22.5 instead of 5.3. But a disagreement with the standard library would split a network, and some of
the hosts of that run have no AVX-512. They are the only way that was found to get below the floor above.

**The sample** hashed the piece's fingerprint term and its first 64 nonzero blocks. The digest exists because a lab could forge another lab's public fingerprint, and so displace it as a duplicate.
The guess that those blocks are secret [was wrong](bugs/bug-value-digest-forged-from-predictable-blocks.md). A leaf now hashes two further sums of the fingerprint's pass, which cover every block and are never published.
Verifying the digest only when two fingerprints are equal was not built: a holder may endorse one update before it knows the other.

**One processor stays free of the aggregation.** Go polls the network only every 10 ms while all processors are busy. A loopback round trip beside the aggregation of 600 updates on 4 cores took 2.4 to 3.0 ms on average, and now
0.2 ms. The aggregation takes 2 to 8% longer there. The gain for a real vote is not measured.

## What remains

- Each byte is hashed once and written once. It is read and decrypted twice, because the clipping needs the decided table.
- Writes took 43 s of the profile, against 0.1 s per GB in a file that exists. The profile included the first loaded round, which used 5.4 CPU-seconds per node more than the next. That the first use of the pages explains this is a guess.
- At 1 bit, `BenchmarkFragmentRound` aggregates a GB in 1.3 CPU-seconds with a fragment of 200M parameters. The floor is about 0.46: 0.29 as above, and 0.17 for 20 vector operations per block at 4 per cycle.
  So that phase misses twice its floor. The kernel's copy takes 0.28 instead of 0.10, and the vector kernels with their Go code about 0.55. [Larger tiles and a 1-bit kernel](kernels.md#1-bit-updates) later saved a third.
- Reading a fragment spends 71% of its CPU time in SHA-256, and the step 81%. Writing it is bound by the disk.
