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

## Activity

With 50 labs voted in and four training, shares by the roster left 93% of a round's window unread. Dividing it among the active labs alone is wrong too: an inactive lab may publish in any round.
The active labs now divide the window, and the others get the items behind it at the same scale. Those belong to the next round's window, so they may be trained twice, but never in one round.

## A fixed shard when labs are added

Commit 0bcd5319 let a loop keep its result of `select_items` with a warning, so that a vote to add a lab would stop no trainer. But all items of shard 4 of 5 are in the shards of 4,
and so are those of an earlier lab that restarts. The loop raises again. That costs every such lab a restart after the vote; a `RoundDataset` needs none.

## A voted recipe

| Option | Result |
|---|---|
| A callback that assigns new items to the data set | Not built. A DataLoader's workers have their own copy of it |
| All data sets at the start, by name | Not built. The vote may come months later |
| **A function of the recipe, which each worker calls** | Chosen. The recipe's bytes are in shared memory beside the round |

A `Lab` that follows nothing raises at the change, because it would otherwise add pre-training to a fine-tuned model with full credit.
The scheduler keeps the total of the steps and gets the count at the recipe's start, so a vote that only lowers the rate needs no new warm-up.

## What an independent test found

- **Each new iterator started the share again,** so a loop with `limit_train_batches` repeated the same batches. Each worker's position is now in shared memory.
- **Workers start a round when they happen to see it,** so pipeline stages would pair inputs with other labels. A handshake on the workers' positions fails for ranks with different
  batch sizes and for abandoned iterators. Such ranks now raise in a worker, and use the data set as a sampler, which runs in the main process.
