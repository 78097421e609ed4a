# Attestations before the cut

**Problem.** On 600 real nodes, 3 to 6 s lay between the cut and the model. Nobody attested before the cut, so a holder that had had its stripes for seconds,
and stalled now, blocked them. A stripe has exactly the threshold of holders, and substitutes started one `HolderTimeout` later.

**Change.** A holder guesses the table, and computes and attests each stripe as soon as it has all its pieces. The attestation travels with its last endorsements.
An attestation states only that a set of updates gives a root, so a wrong guess costs CPU time and nothing else.

Simulated, with `scenarios/scale/201-stalling-hosts.toml`. Cells are seconds from the median cut to the median model, for seeds 1 to 3. The vote takes 1.15 to 1.3 s of them.

| Code | Cut to model | Received, MB |
|---|---|---|
| Before | 3.95, 4.20, 3.97 | 258, 239, 280 |
| Early attestations | 1.68, 1.33, 1.33 | 241, 229, 248 |

**Failed: announcing the early results at every size.** A full node with an uplink of 20 Mbit/s then served results while it still uploaded its own update, which was lost
(`TestFullNodeWithTheSlowestSupportedUplinkCountsFromItsFirstRound`). Small results travel during the vote anyway.

**Wrong guess: that a saturated CPU has no time for a guess.** The first version made none there. On 600 real nodes, with sizes divided by 16, the model still followed the cut by 3.7 and 3.8 s.
A third of the nodes were saturated at some time. The slowest had two stripes 5 s before the cut, and attested them 3.9 s after it. The exception is removed. In a simulated copy, with 6% of the nodes at a twelfth of the speed and 70 short pauses, that and the next change took the median from 3.0 s to 1.2 and 1.3 s.

**Guessing during the transfer.** Once holders fetched stripe by stripe, one withholding lab kept every stripe incomplete until the transfer's end, because its update stalls only then. An update that is unseen 3 s after its header
now leaves the guess, as does one that an eighth of a stripe's holders refuse. Attestations go in batches of a sixth of the primary stripes, at first of half, so that they do not use up their notes. With three withholders and three malformed updates in the
scenario of [the substitutes](#substitutes-after-the-cut), the model takes 8.16 s instead of 8.28 s without pauses, and with them 8.63 and 9.30 s instead of 9.14 and 9.39 s. Counting the 3 s from the closing gained nothing: the slow CPUs need the lead.

## The download of the results

With early attestations the slowest 1% of the labs waited for their own download. A trace of a node with a fifth of its declared rate showed two causes:

- Its link still carried pieces for 0.6 s after the cut, so no chunk arrived within the hedge delay, and it repeated 32 requests. A node now repeats none while most of its sources owe a chunk.
- A first window was two chunks of 256 KiB, which is five or more parts of a smaller model. The first announcers therefore got all requests. Windows now count in parts if those are smaller.

| Simulated; seconds from the cut | Before | After | Limit of the links |
|---|---|---|---|
| `201-uneven-hosts`, the 99th percentile | 2.81 | 2.57 | 0.9 |
| The same at true size | 2.17 | 2.01 | 0.9 |
| 10 full nodes at 3.5 Mbit/s and 20 light ones, the last; worse of two seeds | 35.1 | 33.0 | 30.7 |
| 15 at 100 Mbit/s and 45 light ones | 7.4 | 7.2 | 6.0 |
| 45 at about 250 Mbit/s and 105 light ones | 3.04 | 3.00 | 2.0 |

A node on a slow CPU cuts up to 3 s after the others. It now downloads their announced results before that, which gains the slowest 1% 0.4 to 1.2 s where 6% of the nodes have a tenth of the others' speed. Pausing its requests for pieces as well gained nothing.

**On links without priority the results delayed the vote.** With kernel TCP, 600 nodes at 14 Mbit/s received 4.3 MB for an aggregate of 2.1 MB, and their vote took 3.6 to 4.7 s. Each had requested all parts at once,
mostly from the first announcers, and repeated them when they timed out together. Now an attestation makes a neighbour a source, so the requests at the cut are spread over all, and a full node's pending requests take at most
300 ms of its capacity. At true size that is the whole aggregate. The simulator gives control messages priority, so it shows only the repetitions. The table has 120 full nodes at 7 Mbit/s, which need 50 parts each, in two rounds.

| Variant | Repeated parts per node | Cut to model |
|---|---|---|
| No bound | 17; 10 | 3.43; 2.42 |
| No bound, and a timeout that rises while most sources are late | 6; 9 | 3.17; 2.49 |
| 150 ms, until the decision | 18; 16 | 3.49; 2.78 |
| 150 ms, and the rising timeout | 0.5; 0.9 | 4.43; 3.65 |
| **300 ms** | 2.3; 2.0 | 3.39; 2.61 |

The bound includes the queue that light nodes cause at the sources. Without that, four slow full nodes got so little of their uplinks that the last of 30 light nodes took 57 s instead of 53 s.

## Substitutes after the cut

Half a second after the cut, 8 to 13 of 64 stripes were unattested, and 3 to 7 of them then waited for a stalled holder until the `HolderTimeout`. The scenario has 201 nodes at true size, links that differ by 20%,
3% of the nodes paused at any time, a quarter of them on slow CPUs, and an aggregation that is slowed four times to match the real hosts. Cells are seconds from the cut to the model, for seeds 2 and 3.

| Substitutes | Cut to model |
|---|---|
| One `HolderTimeout` after most holders have attested anything | 3.06, 3.44 |
| By rank, after one dissemination, with one spare, if that takes a download on at most half of the nodes | 2.67, 2.36 |
| With two spares, and at most one download per node | 2.35, 2.19 |
| **The same after half a dissemination** | 2.15, 2.19 |

Without pauses the last rule but one costs 1.5 to 2% more bytes and gains nothing.

**Failed: an earlier timeout for the balanced plan,** once an eighth of the attestations is missing: 2.45 s against 2.55 s in a similar scenario. It started 324 downloads, which delayed the vote by 0.25 s,
and each late attestation changed the plan, so substitutes at ranks up to 92 began and dropped stripes. Ranks are monotonic, and a node keeps a stripe that it has begun.

**Slow CPUs are not helped.** With 4% of the nodes at an eighth of the speed, nearly every stripe has such a holder, and replacing them takes as long as their 3 s of computation.
Attesting each stripe of a slow batch by itself gained 0.1 to 0.2 s of 3.5 s, for 6 to 12% more bytes, and is not kept.

**Failed: hedging beside the plan's substitutes.** With 14 of 45 holders that lie, the model took 21.1 s instead of 17.4 s, because the hedged stripes took the links from the planned ones.

## Result

`201-stalling-hosts` on three new seeds, with the changes to the transfer and the vote of the same release. Cells are seconds.

| | Sync time | Cut to decision | Cut to model |
|---|---|---|---|
| Before | 12.1, 12.1, 12.1 | 0.98, 1.17, 1.11 | 4.24, 4.50, 4.18 |
| After | 8.9, 7.5, 7.9 | 0.76, 0.77, 0.77 | 1.68, 0.94, 0.94 |

On 600 real nodes with sizes divided by 16, three runs of each release took turns on the same hosts. Cells are seconds after the median cut. This code did not yet bound the requests by the link.

| | Median decision | Median model | 99th percentile of the model |
|---|---|---|---|
| 0.5.0 | 2.26, 2.15, 2.23 | 4.34, 4.54, 3.43 | 4.51, 4.88, 3.66 |
| After | 1.45, 1.36, 1.31 | 1.65, 1.54, 1.51 | 3.25, 2.04, 1.73 |

On 600 real nodes with kernel TCP, before the last changes of the download, the median model followed the decision by 0.1 to 0.3 s in seven rounds.

## What stands in the way

| Seconds | Cause | Evidence |
|---|---|---|
| 0.7, in about half of the seeds | A stripe lacks a whole holder at the cut | The first seed above. A substitute starts after 0.2 s, and its small windows take 1 s for a stripe that its link carries in 0.45 s |
| Up to 3 | With advised publishes, no holder can compute before the keys arrive, so the model waits for the slowest needed CPU | The slow CPUs above. Four stripes at true size take 1.1 CPU-seconds |
| Up to 3, for those labs | A saturated host reads the vote late | It cuts 3 s after the others, and has the model 0.7 s after its decision |
| 0.1 to 0.3 | The outer step and its fsync follow the decision | `BenchmarkStepModel` takes 0.1 s on 3 cores. Stepping earlier needs a second model in memory, or a reload from the checkpoint that an adversary could provoke, and was not built |
| 5 of 50 | With 14 adjacent liars among 45 holders, the substitutes' five stripes take 19 s instead of 14 s | The liars fetch too. In a quarter-size copy, serving them last gained 0.4 to 1.0 s of 17, and fetching update by update 0 to 0.6 s. Neither is kept |
| The whole transfer | Only full nodes send the aggregate | Light nodes finish within 1.1 to 1.5 times the time that those uplinks need. They accept no connection, so they [cannot serve each other](bugs/bug-late-model-behind-slow-full-nodes.md) |
