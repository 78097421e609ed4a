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

## Floods on slow links

With 4 of 13 full nodes attacking on links of 50 Mbit/s, every honest update was accepted, and RSS rose from 230 MB to at most 292 MB.
These are the sync times of `scenarios/sync/repeat-messages.toml`, whose labs publish early, and of `repeat-messages-at-deadline.toml`:

| Case | Early | At the deadline |
|---|---|---|
| No adversary | 5.4 to 6.1 s | 8.1 to 8.6 s |
| `false_deadline` | 5.3 to 5.7 s | |
| `repeat_messages`, without a blob budget | 13 to 78 s | |
| **With the budget** | 11.8 to 14.5 s | 10.7 to 16.3 s |
| Also refusing links for 2 to 32 s after repeated violations | 12.1 to 12.8 s | 12.6 to 15.5 s |
| Also allowing 1 MiB of useless gossip instead of 8 | 15.6 to 20.2 s | 9.5 to 12.0 s |
| For comparison, `censor` | 9.0 to 10.7 s | |

- **The main cause was blob calls.** Repeated checkpoint chunks took 47 of an honest node's 50 Mbit/s. A byte budget bounds a peer that cycles
  through a checkpoint, and a limit on repeats stops one that does not much sooner. A joiner needs a quarter of the budget.
- **The rest is link time.** An honest node receives 51 MB of payload instead of 33, mostly to replace the flooders as holders, and 29 MB of flood.
- **Cutting flooders off was not adopted.** It delays their headers, and a round waits for every lab until its deadline. The smaller allowance is
  untested at 600 full nodes.
- **A flood is costly on a starved machine.** With six networks on four cores and almost no free memory, these scenarios took up to 33 s, and
  `byzantine/repeat-messages.toml`, whose grace period is 3 s, rejected every update of two rounds.

## Tests in virtual time

The node's tests took 82 s on one core, mostly asleep. Under `testing/synctest` they take about 20 CPU-seconds, and can afford periods of
minutes and the failure of each disk operation in turn. Virtual time stands still during computation, so the inbox has its own test for CPU time.
