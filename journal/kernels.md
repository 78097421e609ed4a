# Aggregation kernels

## Problem

A full node aggregates a third of 600 updates of 40M parameters: 8 billion values in 125M blocks. Decoding and adding in
plain Go had measured 33 ms per whole update, which is 6.6 s for this work before any clipping, and all of it lies between
the decision and the next model. The budget was 3 CPU-s, or 24 ns per block.

The floor is copying 3.1 GB out of the page cache, about 0.7 s. The arithmetic needs about 30 vector operations per block
for the sum and 20 for norms and medians: 0.5 s at 4 per cycle.

## Design

- **Never decode.** Clipping changes only a block's scale, so the sum is `weight * code` over bit planes with one 15-bit
  weight per block, and a norm is three population counts.
- **Tiles.** The median needs one block of all 600 updates at once. A tile is 8 MB, the same range of every piece, and
  tiles are independent, so the thread count cannot change the result.
- **A 13-bit median.** The specification rounds the median norm up to 8 significant bits, which loosens the bound by under
  0.8%. The median is then 13 counting passes over 16-bit keys, for 8 blocks at once, with no sort and no branch.

## What was tried

One core. The first machine (Zen 5) was shared with other work; the second (Zen 3) was idle and has no AVX-512.

| Version | Aggregate, Zen 5 | Aggregate, Zen 3 | Outer step, Zen 5 / Zen 3 | Encode, Zen 5 / Zen 3 |
|---|---|---|---|---|
| Portable: two histograms for the median, one bucket per plane byte for the sum | 7.7 s | 7.3 s | 397 / 226 ms | 245 / 187 ms |
| AVX-512 (commit 69d7f31): planes as masks, 12 masked additions per block | 2.05-2.15 s | portable | 24 ms / portable | 39 ms / portable |
| AVX2: codes as nibbles, two updates per `VPMADDWD` | 1.78 s | 1.75 s | 32 / 68 ms | 95 / 63 ms |

*Wrong guess:* the format was laid out for AVX-512 and those kernels came first. They met the budget on the development
machine and did nothing on the second one, which ran the portable code at 7.6 s. The AVX2 version was meant as a fallback,
but its sum is faster (0.51 s against 0.72 s in the profiles): each masked addition needs its own load into a mask
register. It replaced AVX-512, which had been ahead only in the outer step and the encoder.

The AVX2 sum does not mask the higher nibbles of a word. It accumulates `weight * (word >> 4q)` and subtracts 16 times the
next sum at the end, modulo 2^32, which saves a quarter of the inner loop. The outer step runs in 32-bit lanes after a range
check, and a block that could saturate takes the portable path.

Profile of the AVX2 aggregate on Zen 5: `pread` 0.70 s, sum 0.51, keys 0.21, piece norms 0.14, medians 0.06, weights 0.05.

Tile size, with the AVX-512 kernels and a file on tmpfs: 2 MB 3.6 s, 8 MB 2.7 s, 16 MB 2.4 s, 32 MB 2.3 s. The difference
is the number of `pread` calls. 8 MB stays, because there is one tile per core.

*A false alarm:* the outer step first measured slower on 8 cores (400 ms) than on one (220 ms). The benchmark's momentum had
never been written, and the time went to page faults. With touched memory it is 21 ms.

## 1-bit updates

A node's stripes of a 1B fragment, from 64 updates, took 0.84 and 0.95 s on 8 cores of a Zen 3, or 3.3 and 3.4 times their [roofline](fragment-storage.md#measurements). In alternating runs they now take 0.57 to 0.71 s, or 2.0 to 2.3 times.
A fragment of 60M parameters has the same model hash before, after and with `-tags purego`.

| Change, in this order | Gain by itself |
|---|---|
| No gather for the level norms, which are all equal, and no branch in the rounding of a 2-bit scale | 0.77, 0.88 and 0.83 CPU-s became 0.78, 0.80 and 0.80, for 150M parameters on the Zen 3: within the noise |
| Tiles of up to 511 groups instead of 127, so that a read has 37 kB instead of 9 | 0.61, 0.73 and 0.70 CPU-s. With 1,023 groups: 0.76, 0.67 and 0.72 |
| *Removed:* the sum with AVX-512 VNNI, on interleaved bytes of four updates (95697875) | The sum's 122 ms became 25 ms in profiles of 100M parameters on a busy Zen 5. The Zen 3 lacks the instructions |
| An AVX2 sum for width 1: broadcast a byte of two updates, keep bit i in lane i, multiply and add. It needs no shift and no scalar transposition | 57 ms in the same profile |
| Nine passes of the selection instead of 13, since the low four bits of a key are 0 | Not timed alone |

*Wrong guesses:* larger tiles had seemed to gain nothing, on a noisy host. And AVX-512 came first again, for a machine that the benchmark did not get. It would be a third kernel for the sum, and save a tenth of the phase on a Zen 5.

**What stands in the way.** The aggregation [leaves one of the 8 cores to the vote](hash-and-cipher-work.md), and its CPU time alone is 1.7 to 2.0 times the roofline. Half of that time is `pread`, CRC-32 and AES-CTR, in the kernel and the standard library.
The sum takes 21%, the keys, selection and coefficients 15%, and the 2-bit encoder 9%. Byte shuffles in tables of four updates' sums would need about 9 operations per block instead of 13, which is computed to save under 5%.

## Decryption and hashing

A full node decrypts each piece twice, for the audit and for the aggregation, where `crypto/aes` took a quarter of the time. It uses one block per instruction, and allocates a
stream per call. A VAES kernel on 256-bit registers decrypts 14 kB at 5.8 to 9.1 GB/s, against 2.7 to 3.0 (`BenchmarkCipher`). Inside the aggregation it gains only a factor of 2,
because the tile does not fit the cache. It needs no AVX-512, and a test compares it with `crypto/aes`.

| Hash of a 260 kB chunk | GB/s |
|---|---|
| SHA-256, with the SHA instructions | 1.0 to 1.3 |
| BLAKE3, `github.com/zeebo/blake3` | 2.4 to 3.0 |
| BLAKE3, `lukechampine.com/blake3`, in writes of 48 KiB so that it starts no goroutines | 3.6 to 5.1 |

These figures are with AVX-512. BLAKE3 for the chunks of payloads and checkpoints halves the step from the last result to the model hash (97 to 49 ms on 4 threads), and saves 0.4 s per GB received.
It is not adopted: it changes the model hash, and adds a second hash function to the assumptions.

## Not done

- Mapping the payload file would save most of the 0.7 s of copying, but all disk access goes through an interface that
  tests can crash, and a read error would become a signal.
- The audit needs no sketch or dot-product kernel: it computes them on a private sample of blocks. Its only full pass is
  the exact norm, 0.2 CPU-s per round.
- The model hash (205 ms) runs at the speed of the SHA-256 instructions and on all cores.
- There are no NEON kernels, because no arm64 machine was available to measure them.

## Checks

Each kernel is compared with the portable code on random and extreme input, and the whole pipeline with
`internal/testing/reference`. One test holds a constant model hash. It passes with 1, 2 and 7 threads and shuffled updates, on
amd64 with and without assembly, on 386, and on arm64 under QEMU.

## Kernels that were removed

The VAES kernel (27e0150) saved 0.25 of 8.8 CPU-seconds per GB, too little for an AES implementation of our own. The figures for 5e22797 in `payload-storage.md` include it.
BLAKE3 (b8aa3d5) and the AVX2 float decoders (a1fe3e6) gained 3% with 45 full nodes, within the noise.
