# One data order and one learning rate for all labs

## Problem

A shard that a lab read once became another lab's after a roster change. A lab that joined late started its schedule anew, at ten times the others' rate.

## Data

`RoundDataset` cuts a window of an epoch's permutation by the weights. The window follows from the round's number, so no lab needs a history of rosters,
and a lost update skips its items for that epoch. Counting what each lab has consumed would waste none, but needs reports that one liar could move.

- **An iterable data set, not a `Sampler`.** `Trainer` takes no sampler without a subclass, and Lightning's distributed wrapper needs a finite one. Workers read the round from shared memory.
- **A Feistel permutation on BLAKE2,** not `torch.randperm`, which needs 8 bytes per item and is not promised to be equal across releases.

## Learning rate

The round's number also advances when the model does not move. The node instead counts the outer steps from which a model descends. It derives them from
the certified tables and rollbacks, so no signed format changes. The first request after a node's start reads every round once, and only a `Lab` with a scheduler makes it.

## What an independent test found

- **Each new iterator started the share again,** so a loop with `limit_train_batches` repeated the same batches. Each worker's position is now in shared memory.
- **Workers start a round when they happen to see it,** so pipeline stages would pair inputs with other labels. A handshake on the workers' positions fails for ranks with different
  batch sizes and for abandoned iterators. Such ranks now raise in a worker, and use the data set as a sampler, which runs in the main process.
