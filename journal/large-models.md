# Models of billions of parameters

## Problem

A Llama of 1.1B parameters was refused as "invalid safetensors". At 401M a node had 5.1 GB in rounds and 10.9 GB after two exports of earlier rounds, and the
client added 14 bytes per parameter. The default retention kept no older checkpoint above 1.0B. The targets: 8B parameters, 10 bytes per parameter in a node, 8 in the client.

## Chunks

A payload has at most 64 chunks, because dispersal keeps each set of them in one word. At 2^33 parameters and 3 bits a chunk has 56 MB with 30 stripes, and 102 MB with 33.

| Option | Verdict |
|---|---|
| More chunks | Not built. It changes every set, message and scan of dispersal |
| Chunks in several frames | Not built. The receiver still holds the whole chunk until it can verify it |
| A larger constant limit | Lets a peer of any small network make a node allocate 100 MB per connection |
| A limit that follows from the model | Chosen. It stays 13 MiB up to 2^30 trained parameters |

Forwarding waits for a whole chunk, and a node buffers up to three per neighbour. In the simulator, 16 full nodes with 2^33 parameters, 2 bits and round trips of 100 ms
published 14 minutes early and had all updates of three rounds accepted. The sync time was 40 to 43 s at 10 Gbit/s, and 287 to 294 s at 1 Gbit/s.

## Memory of a node

The model is 8 bytes per parameter. Everything else that had its size is gone.

| Cause | Cost before | Now |
|---|---|---|
| An export or pin of an earlier round rebuilt it | 8 each, two at once | `model.Replay` computes each chunk from the same range of the files |
| A download that outlasted its round made the step copy the model | 8 each, four at once | The reader locks per chunk, and continues from the files |
| A fetched checkpoint was buffered, then copied | 8 to 16 | It goes to an unnamed file |
| A rollback read its checkpoint beside the current model | 8 | The file is verified as a stream, and the current model is freed first |
| Go's collector lets garbage reach the live heap | Up to 8 | `GOGC` is 128 MiB over the model's size, and at least 2 |

An earlier round is computed twice: once for its hash, so that no wrong byte is sent, and once as it is sent. Rebuilding it into a temporary file would have cost
8 bytes of disk per parameter and export. Replays from format version 1 stay in memory.

Wrong guess: that a result with the certified hash makes checking the inputs unnecessary. An aggregate has bytes that do not affect the model, so its damage went
unrepaired, and `TestDamagedPinsAndAggregatesAreFetchedAgain` failed. Aggregates are now always checked.

With 256 MiB of garbage the peak at 386M was 10.13 bytes per parameter, and with 128 MiB it was 9.81.

## Memory of the client

It held the base, the snapshot, the encoded update and the next base. The update is now computed as it is sent. The next base overwrites the previous one, which
nothing needs after the upload except a `close()` that stops waiting. So a node that fails during that download can leave `close()` without certified weights, and
only bases from 128 MiB take the risk. A base in a temporary file would avoid it, but needs 64 GB of disk at 8B. A snapshot as a bfloat16 difference still needs 10 bytes.
Two float32 copies are exactly 8 bytes, so the target is missed by the client's fixed overhead.

Wrong guess: the first runs added 9.7 to 11.8 bytes, and I blamed a buffer per slice. Reusing one did not remove the excess. The resident size rose across
training steps, and stopped rising with `zero_grad(set_to_none=False)`, which the benchmark now uses. The likely cause is that gradients on the CPU fragment glibc's heap.

## Measurements

`python/benchmarks/measure_large_model.py`, one run each, at true size. Four nodes and the client shared three cores of a loaded machine, and tests ran on them
until round 1 at 1.1B. One node fetched model 0, one was killed and restarted, and one served four exports at once, two of an earlier round and two that round 3 could overtake.
All 12 updates of each run were accepted.

| Parameters | 40.3M | 128M | 386M | 1,100M |
|---|---|---|---|---|
| Peak of any node, bytes per parameter | 11.14 | 10.57 | 9.81 | 9.54 |
| The same before the exports | 10.87 | 10.57 | 9.73 | 9.49 |
| Added by the client, bytes per parameter | 8.45 | 8.16 | 8.12 | 8.03 |
| CPU time of node 0 in round 2, s | 1.0 | 3.1 | 8.4 | 25.6 |
| Round 2, s | 2.4 | 6.5 | 18.1 | 48.0 |
| Restart, s | 0.9 | 2.3 | 5.4 | 13.6 |
| Export of the current round; download of an earlier one, s | 0.4; 0.6 | 0.7; 1.9 | 2.8; 4.7 | 8.2; 14.5 |

From 40M to 386M, 9.6 times the size, memory grew 8.4 times, CPU time 8.4 times and the round 7.4 times. An earlier run at 1.1B, without the fetch, gave 9.53, 8.08
and a restart of 25 s. `genesis create` allows 40 ns per parameter for a round's processing: the 23 ns of a node, and the trainer's two transfers.

## Retention

Keeping every checkpoint that the thinning selects would need up to 19, or 1.2 TB at 8B. The default is now at least six. The thinning spreads them by powers of two, so
they reach back at least a quarter of a week at periods of 10 minutes and of an hour (`TestDefaultRetentionOfTheLargestModelReachesFarBack`).
