# Structure after the second design review

**Problem.** A review of 0.3.0 found that the simulator ran its own model of the WAL and the archive, that test code lived in product packages,
that `consensus.Round` and `dispersal.Round` had 124 and 90 methods over 75 and 62 fields, and that creators, slots and stripes were all `int`.

The check of each step is that simulated scenarios give byte-identical reports before and after it.

## The node's storage code in the simulator

| Option | Verdict |
|---|---|
| Run `chain.Chain` | It has a goroutine, and derives each node's own copy of every config, which the simulated nodes share |
| Charge one fsync per `File.Sync` | Truer, but it shifts every seed. Each write through `Storage` still counts as one fsync |
| Write the records themselves to each WAL | Under a fork bomb the nodes' copies were 45% of the heap |
| **`store.Archive`, `wal` and `signerfiles` on `memoryfs`, with 4-byte references as WAL records** | Framing, markers and recovery are real. The WAL's fuzz test and the node tests cover long records |

`memoryfs` copied a whole file at each sync. The durable bytes now share the file's array until a write changes them.
With whole records in the WAL, `scale/150-ordinary-day` took 257 CPU-seconds and 4.57 GB against 247 and 4.24, and `operations/churn` 28.1 s against 25.4 (one run each, on a busy machine).
Ten of twelve scenarios gave identical reports. The other two have a power loss, which now keeps none, a random half or all of the unsynced sectors.

## Smaller steps

| Step | Note |
|---|---|
| `SendHeader` leaves the product | The adversary queues its headers for a wrapper of the catch-up machine, and wakes the event loop |
| The relay is a machine | It has its own timer, so a proposal no longer moves the replica's maintenance. That changed the report of `operations/roster-changes` |
| One table of versions | A table of migration functions, as in Pebble, does not fit: only the model's state is ever converted, and the rest are rules that depend on a round's config |
| The digest log of version 1 stays | Deleting it would let an update from before the upgrade be paid again |

## Parts, types and names

Each method of the two `Round` types moved to the part whose fields it uses, unless it needs several parts. The dependencies formed no cycle after three changes:
the followed frontier became shared state, and two methods return a flag instead of calling back into the round. `consensus.Round` keeps its exported queries and the choice of the next event.
The methods of `consensus.Round` went from 129 to 69, and those of `dispersal.Round` from 131 to 40. Fourteen scenarios gave identical reports.
Simulating 100 full nodes took 6.1 to 9.4 CPU-seconds before and 8.2 to 9.2 after (five runs each, on a busy machine); the two profiles show no single cause.
A light node still allocates idle holder parts, so the `isFull` tests remain where a message is handled.

`lattice.Bits` served for slots, creators, streams and chunks, so types for the first two alone would have needed a conversion at each call. It is now an instance of a generic `Set`.
The conversions that remain are at the wire format, at ranges over slices, and from a participant to its slot. The type checker found no mistaken index.

The five test clusters share `simnet.Clock`, and two of them lost their own event queue. They do not use `simnet`'s hosts: their tests count steps of fixed delays, and place faults between single messages.

| Earlier entries say | The code now says |
|---|---|
| sure stripes, sure depth | primary stripes, replication factor |
| held stripes; home stripe; home uplinks | active stripes; audit stripe; initial uplinks |
| stuck; controversial; contested header | unapprovable; partly approved; pending header |
| quarantine; greeting; currency | delay queue; handshake; freshness |
| debtor; poor receiver; dissenter (of a result) | over its quota; slow receiver; failed attester |
| probe | ping (gossip); piece sample (audit) |
