# The event format

## Problem

Textbook Hashgraph makes an event with two parents on every sync, and derives rounds from paths through them. The budget for
the core at 600 full nodes is 0.25 CPU-seconds and about 1 MB per node and round, of which the signatures alone take about
half.

## Options

One node's work for one decision, on one core of an otherwise idle AMD EPYC, with signatures verified in batches of 64 (16 at
100 full nodes with many parents). CPU is the median of three runs, with the range in brackets.

| Full nodes | Two parents, on every sync: events, wire, CPU | Many parents, on progress: events, wire, CPU |
|---|---|---|
| 100 | 3,137, 0.42 MB, 0.097 s (0.067-0.099) | 480, 0.09 MB, 0.022 s (0.022-0.024) |
| 600 | 23,696, 3.2 MB, 2.8 s (2.3-2.9) | 2,816, 0.85 MB, 0.16 s (0.16-0.17) |
| 1,000 | 39,487, 5.3 MB, 10.4 s (9.8-14.7) | 4,672, 1.8 MB, 0.33 s (0.32-0.42) |

The right column is `go test ./internal/consensus -run '^$' -bench Round -cpu 1`, on a generated trace of five events per creator.
Its live heap is 4.7 MB at 600. With three forced events per second and creator for 120 s, 215,808 events take 9.7 s (8.8-9.9)
and 104 MB.

The two-parent figure is a lower bound: it gossips between uniformly random pairs until every creator has a witness of round 3,
verifies the signatures in batches of 64, and computes rounds with the usual last-ancestor and first-descendant vectors, but
no votes. Its benchmark is `BenchmarkTwoParentRound` in commit 798242d. It needs about 39 events per creator, because a quorum
must hear of a quorum one sync at a time, and "strongly sees" costs n² comparisons per event.

## Choice

An event is emitted only when it adds something, and a witness names the newest event of every creator that has advanced.

- **Parents as a bitmap, increments and one digest.** 600 explicit hashes would be 19 KB per event. The bitmap and the
  gamma-coded increments are about 150 bytes. The price is that a fork makes the parents ambiguous: the receiver then needs
  hints or the list of hashes.
- **No per-creator array in an event.** A frontier of 600 two-byte sequences in each of 216,000 events is 259 MB. Only the
  newest event of each chain keeps one. A fork's frontier is rebuilt from the encodings.
- **The layer is implicit.** A witness has a flag, and its layer is the count of earlier flags, so no rule about skipped
  layers is needed.
- **Endorsements are batched.** One event per verdict would be 600 per creator. They go out at once when they can complete the
  round, and otherwise on a timer.
- **The decision signature has no other-parents**, so no receiver waits for anything before it counts.

## What each optimization gained

At 600 full nodes, in the same benchmark:

| Change | Before | After |
|---|---|---|
| Verify in batches of 64 instead of one by one | 0.25 s (0.21-0.25) | 0.16 s (0.16-0.17) |
| The same in batches of 16 | | 0.16 s (0.15-0.19) |
| Fewer other-parents in events that are not witnesses, and a carry-save count of endorsements: flood | 0.16 s (0.15-0.21), 0.90 MB | 0.16 s (0.16-0.17), 0.85 MB |
| The same with 32 stripes | 0.20 s (0.19-0.29) | 0.18 s (0.15-0.18) |

The second change seemed to gain a quarter on a loaded machine. On an idle one the flood's gain is within the noise: signatures
are half of the time, and the witnesses, which keep all their parents, most of the rest. It stays because an event with fewer
parents waits for fewer, and picks up fewer [fork bombs](fork-floods.md).

## Rejected: verifying only the newest event of a chain

A signed event authenticates its self-ancestors by hash, so their own signatures look redundant. They are not. Evidence of a
fork is two validly signed events of one sequence. A forker that signs only sequence 2 of one branch and sequence 3 of the
other gets both admitted, and no proof exists that another node or an offline checker would accept. The gain is also small:
a creator's five events arrive at different times, so a batch seldom holds two of them.

## Sets of participants as lists

A verdict's bitmap takes 75 bytes among 600 labs, and many are nearly full or nearly empty. Those are now lists of one byte per exception.
In `scale/600-no-faults`, simulated, a node's events fell from 2.88 to 2.09 MB. With the keys on the trees (`dissemination.md`), its control traffic fell
from 4.60 to 3.36 MB at the median, and from 4.97 to 3.59 MB at the most. Sync time and finality stayed at 8.4 and 1.1 s.
