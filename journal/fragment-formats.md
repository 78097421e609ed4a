# How a model is cut, hashed and founded in fragments

**Problem.** Every update, aggregate and hash had the model's size, and a node held 10 bytes per parameter. A round of 8B parameters took minutes on ordinary links.
With F fragments a round carries one. That needed a partition, a model hash, a narrower aggregate, and defaults that an operator need not compute.

## A fragment is a small model

| Option | Cost |
|---|---|
| Block b belongs to fragment `b mod F` | Perfectly even, but every tensor is in every request in strips of 64 values, which no trainer can address cheaply |
| Contiguous ranges of the parameter vector | Ranges end inside rows, and whole layers then move together. Not built |
| **Tensors and row ranges, each fragment with its own tensor list** | Sizes differ by up to 3%. The codec, the aggregate, the step and the checkpoint needed no change |

A tensor has at most one slice per fragment, so an update is a safetensors file with the model's own names.

The first rule split only tensors above an eighth of a fragment. On the shapes of Llama 3 8B that left fragments 8% above the mean at F = 221, and the largest fragment sets the sync time.
At a thirty-second the test finds at most 3%. Most matrices are then split, and with rows in ascending order fragment k would lie wholly on rank k of a trainer that shards by rows.
So each tensor starts at another fragment.

## The model hash

| Option | Cost |
|---|---|
| One Merkle tree over all fragments' chunks | No format changes, but a joiner whose target has moved on cannot tell which of its files still count |
| A list of fragment hashes, fetched as another blob | One more download and one more stored file kind |
| **The list beside the model hash in each certificate** | 32 F bytes per round and per model note |

The list is not signed, since the model hash commits to it. So the signed bytes are unchanged, and a single fragment has the hash that it had in 0.4.0.

## The aggregate of 2 bits

Requantizing the block of 4 bits would have been shortest, but it has lost the sign of about a seventh of its values. Calling the update encoder would have put its float32 sums into the specification.
The block is computed from the integer sums instead, and widened to nibbles for the existing step. Encoding took 391 ns per block in portable Go on a busy host, and 64 ns with AVX2.

A sum of exactly 0 is common with few labs at 1 bit, and no level is 0. A fixed sign would move those weights in one direction every round, so the sign alternates.

With few labs whose blocks have equal scales, the result is a threshold function of their signs. In a test with the weights 1, 3, 5, 1, 3 and 3, a lab of weight 1 had 17 to 80% of its share of the step.
Unequal scales and more labs dither that. `result_bits = 4` avoids it.

## What `genesis create` chooses

It streams the model, and converts and hashes it on all cores. `python/benchmarks/measure_founding.py` gives it sparse files of zeros. One run each, on 4 cores of which other work took over half:

| Shapes | Parameters | Tensors | Seconds | CPU-seconds | MiB |
|---|---|---|---|---|---|
| Dense | 14.8B | 386 | 77 | 145 | 59 |
| Mixture of experts | 30.5B | 18,674 | 155 | 300 | 112 |
| Dense | 72.7B | 642 | 446 | 692 | 199 |

The floor is 5.2 CPU-seconds per billion: SHA-256 of 8 bytes per parameter, since a leaf of zero momentum also depends on its index. With a serial conversion, 1.6B took 9.3 and 11.5 s beside 6.8 and 7.8 s now, on the same busy cores.
`init` leaves the zero momentum as a hole, which halves the first checkpoint on the disk.

The links fix the time of a cycle, however it is cut, unless the period is at its floor of 2 minutes. More fragments then only halve the outer steps of each. So the command takes the fewest that fit:
at most 1.25B parameters each, which is about 12 GB of memory, and a period of at most 4 minutes. Below 134M parameters it lengthens the period instead.
Requiring 2 minutes would give 8B twice the fragments and a cycle of 32 minutes instead of 24.
