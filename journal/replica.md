# One replica for the node and the simulator

## Problem

In 0.2.0 only gossip and consensus were deterministic. Deadlines, takeover, catch-up and recovery were spread over the node's
goroutines, and the simulator had its own model of each. A defect in the real ones could not show there.

## Writes

| Option | Result |
|---|---|
| `Ready` lists the writes, and the driver orders them | Each driver repeats the order of writes and sends, so the simulator would test its own copy |
| Asynchronous writes with completions | Every machine needs a state for each pending write. The loop's writes are small, and a batch shares one fsync |
| **A synchronous `Storage` interface** | The order is in the replica. A failed write sets one field, and `updateRounds` drops the round |

Chunks, aggregates and checkpoints are large, so they stay jobs that the driver executes and reports.

## Fairness of the event loop

One channel for all inputs let a flooding peer fill it, and every other peer waited behind it. A round robin over peers is not enough,
because one message can cost a thousand times as much as another. The inbox therefore shares the loop's measured time. A full queue
blocks the connection's reader, so TCP slows the sender and nothing is dropped.

With 3 of 10 full nodes running `repeat_messages` on every channel, on links that only add latency, an honest node used 12% of a core,
and 44 of 44 updates were accepted. The sync time still rose from 0.7 s to between 1.1 and 4.0 s. The flood is not the cause: the flooders
are disconnected, and the round then waits for them as holders, as it does for `silent` nodes (3 s). RSS rose from 32 MB to between 56 and 66 MB.

On links of 50 Mbit/s (`scenarios/sync/repeat-messages.toml`), all updates were accepted, and RSS rose from 230 MB to at most 292 MB:

| Adversary on 4 of 13 full nodes | Sync time |
|---|---|
| None | 5.4 to 6.1 s |
| `false_deadline` | 5.3 to 5.7 s |
| `repeat_messages` | 13 to 78 s. The flooders saturate their own links and publish late, and a round waits for every lab until its deadline |
| The same, with 1 Gbit/s for the flooders | 15.9 to 16.8 s |
| The same, without their blob calls | 12.5 to 15.2 s |

A peer can keep fetching checkpoint chunks, and so take one connection's share of a node's upload. Refusing repeated chunks would not stop
one that cycles through a checkpoint, and a byte budget would slow a joiner, so there is neither.

## Tests in virtual time

The node's tests took 82 s on one core, mostly asleep. Under `testing/synctest` they take about 20 CPU-seconds, and can afford periods of
minutes and the failure of each disk operation in turn. Virtual time stands still during computation, so the inbox has its own test for CPU time.
