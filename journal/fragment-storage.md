# Storing the model in fragments

## Problem

A node of 0.4.0 held the weights and the momentum of the whole model in memory, and hashed all of it in every round: 64 GB and 41 CPU-seconds at 8B parameters.
With fragments a round needs an eighth of that. The other seven eighths must be on the disk, survive a power loss at any write, and still give checkpoints, pins and exports.

## Design

Memory is a cache of one fragment, found by its hash. After a round is certified, the node writes that fragment if it must make room for another, and reads the next.
An unsplit model never makes room, so it has the writes and file names of 0.4.0. It needs no migration, and its fault tests run as they were.

One function finds fragment k after round r. It takes a file of that round if there is one. Otherwise it takes the fragment of round r-1, and applies the aggregate if round r carries k.
Restarts, repairs, exports, pins and rollbacks all use it, so a fragment's write that a crash has lost needs no code of its own.

## Options

Only the chosen ones were built. The sizes of the others are computed.

| Question | Option | Result |
|---|---|---|
| Does a write in every round make the checkpoint interval and the replay unnecessary? | Keep every version of 8 cycles | 9 checkpoints, 576 GB at 8B. A larger `model_rounds` costs 3 times the disk, and a migration would have to compute every model that 0.4.0 keeps as an aggregate |
| | **Keep a checkpoint every 4 cycles, and aggregates** | 4 checkpoints and 26 GB of aggregates. The replay existed |
| How do rounds share a file? | Name files by hash, and collect garbage by the certificates | A migration, and a deletion that depends on a readable archive |
| | **Hard links** | The file system counts the references. A checkpoint or pin of 64 GB writes nothing but names. Where a link fails, the node copies |
| What is a checkpoint file? | The fragments, one after another | Ties a new run to the old `fragment_count` |
| | **The whole model as before**, joined and split as a stream | One more field in its description. The splitter buffers two chunks per fragment |
| What does a restart keep of a download? | Chunks | Needs their proofs on the disk, and the set of them in the protocol machine |
| | **Whole fragments** | Loses at most the two that were arriving: 4 minutes at 8B and 500 Mbit/s |
| Does a node that is behind step every round? | Store the aggregates, and compute each fragment once per checkpoint | Saves under half of the disk traffic of a typical join, because the last cycle and the checkpoints remain |
| | **Yes** | One path, and every round's hash is checked |

## Measurements

```sh
taskset -c 0-7 go test ./internal/modelstore -run '^$' -bench FragmentRound -benchtime 1x -fragment-parameters 1000000000
```

The genesis has 8B parameters in eight fragments, 64 labs, 16 full nodes, 1-bit updates and a 2-bit result. Only the round's fragment of 1B exists, since a round touches no other.
The benchmark calls the store's jobs directly, without a network, and the sealed updates are in the page cache. Three processes on 8 idle cores of an AMD EPYC (Zen 3), each with the median of
three rounds (`-benchtime 3x`). Each also measured its rooflines:

| Phase | Roofline | Seconds | Ratio | CPU-seconds |
|---|---|---|---|---|
| Read and hash 8 GB, not in the page cache | 3.8 s at the 2.1 GB/s of `dd` with one direct request at a time. Eight readers beat that, so the disk's limit is unknown | 2.32, 2.19, 2.23 | Below 1 | 7.2 to 7.3 |
| Results of the own stripes: 3.6 GB of pieces, two fifths of all | 0.31, 0.26, 0.30 s: one copy, CRC-32 and AES-CTR, and a computed 0.08 s for 20 vector operations per block at 4 per cycle | 0.71, 0.57, 0.60 | **2.3, 2.2, 2.0** | 4.9, 3.9, 4.2 |
| Step and hash, beside the write of the aggregate of 0.27 GB | 0.64 to 0.68 s for SHA-256 of cached bytes. Reading and writing the state takes 0.17 to 0.33 s | 0.98, 0.92, 0.95 | 1.4 to 1.5 | 7.2 to 7.7 |
| Write and sync 8 GB | 3.8 to 4.7 s at the 1.7 to 2.1 GB/s of `dd` | 3.22, 3.18, 3.32 | Below 1 | 2.0 to 2.1 |

From the decision to the model takes 0.9 to 1.0 s if the node has guessed the table, and 1.5 to 1.7 s if not. The process had 1.09 bytes per parameter of the model at the ends of the phases.
`TestRoundNeedsTwoBytesOfMemoryPerParameter` bounds the peak at 64M parameters. The stripes still miss twice their roofline, and took 0.69 to 0.89 s in the first round of a process. [The kernels' entry](kernels.md#1-bit-updates) has the rest.
On a shared disk of 200 MB/s the write and the read would take 40 s each, which still fits a period of 150 s.

| Change | Gain by itself |
|---|---|
| Read the fragment before the decision | 2.3 to 2.6 s off the sync time, the phase above |
| Write it after the certificate | 3.0 to 3.6 s |
| A light node steps, hashes and stores an aggregate while it arrives | 0.9 s of 17.4 s, simulated at 8.5B and 500 Mbit/s |
| One batch for a complete aggregate, instead of one per 64 MB | With a fragment of 125M on 4 busy cores, medians of 0.68, 0.73 and 0.80 s became 0.52, 0.55 and 0.94 s. The hash alone was 1.8 times slower in that last run than in its counterpart |
| Keep the Merkle trees of the served checkpoints, 2 MB per fragment | A joiner's peer reads only what it serves, instead of 64 GB. Not timed |
| Keep the tree of each fragment's latest version | A trainer's download reads its range once, instead of after the whole fragment. Not timed |

The step and the hash are not fused: that could save at most the 0.2 s of the memory pass.

## Wrong guesses

- The first profile blamed the sketches and the 2-bit quantizer for three quarters of the aggregation. Both only touched new pages first, which is slow on a virtual machine whose host is overloaded.
- The first benchmark at 1B did not finish its first read in 16 minutes. Its momenta had been hashed but never written, so they were probably mapped to the zero page, and each write
  interrupted eight cores of which the host ran half. A node reads into new memory, and does not have this state.
- One write of a whole fragment was expected to block the fsyncs of the WAL. With 1.6 GB, the slowest small fsync beside it took 0.08 to 0.67 s, and 0.04 to 0.06 s with a sync after every 64 MB.
  That made the write take 3.5 to 4.6 s instead of 2.3 to 2.5 s (once 8.3 s). No round waits for the WAL just after a model, so the write stays whole.
- The audit read the base model when a round opened, which is seconds before that fragment is in memory. It now has only exact checks, which need no base.
