# CPU time and memory grow over the rounds with drawn holders

Status: open

The growth of the CPU time is fixed. That of the memory after round 700 is open.

**Found by** a model-run test of [2,000 rounds](../long-run.md).

**Symptom.** In `operations/drawn-holders` the CPU time per round rose by 28 to 49% until about round 700, and memory by 1.5 to 2.1 kB per round after that. No update was lost.

**Cause.** Most of the CPU time was localnet's. The 13 full nodes that can lose power run on `disk.MirrorFS`, which linked every file of a directory again at each sync of it.
Three directories gain a file per round, for about 1,000 rounds. On the other nodes, profiles show a growth of about 1% each for the search of sketches, which ends at 256 rounds, and for listing the explanations.

**Fix.** `MirrorFS` links only the names that have changed. These are the median CPU times per round in ms, from one run each on 4 cores of a shared machine, without a warm-up. The light node shows the host's load.

| Rounds 51-100; 401-450 | Full nodes with `MirrorFS` | Without it | A light node |
|---|---|---|---|
| Before | 115; 180 | 105; 138 | 36; 42 |
| After | 102; 105 | 99; 101 | 37; 34 |

**Attempts at the memory.** In heap profiles of four full nodes, the live heap grew from about 4.9 to 6 MB while the audit's 256 rounds of sketches filled, and showed no trend from there to round 480.
RSS still rose by 0.7 to 0.9 MB from rounds 251-300 to 401-450 of the second run. Configs share their expanded keys, so they are not the cause.

Two later runs had a heap profile at least once a minute, both with the audit of release 0.4.0. In this scenario, with a period of 6 s, the live heap of two full nodes stayed between 6.0 and 7.3 MB from about
round 300 to round 900, where the run was stopped. With four full nodes and a fixed ring, RSS stayed between 44 and 48 MB for 10,000 rounds. The sites that grew there are the audit's replay
index and the archive's segment indexes, by about 50 bytes per round together. Neither run shows the 2 kB per round, but the first ended before the rounds that the test compares.

**Tests.** `TestSyncDirectoryLinksOnlyChangedNames`. `TestCPUTimePerRoundDoesNotGrowWithDrawnHolders` runs on request. It has not been run itself; its sums for the second run are 5.14 and 5.07 s.
`TestMemoryDoesNotGrowWithDrawnHolders` is expected to fail, and runs on request with `-timeout 90m`. It allows 0.5 kB per round from rounds 1,233-1,432 to 1,833-2,032, where the
[measured RSS](../measurements-0.3.0.md#long-runs-and-joining) rose from 44.0-44.5 to 44.9-45.8 MB. It takes about 40 minutes, and its scenario still exceeds that limit (below).

## Exact heap profiles

Real nodes ran in virtual time, with the exact audit, a change of the config every 100 rounds, and a heap sample per 1 or 4 KiB. The figures are live bytes per node and round, without the in-memory disks' contents.

| Network | Rounds | Total | Permanent | Bounded |
|---|---|---|---|---|
| 6 labs, 4 full nodes | 300 to 1,100 | 72 | Replay index 32, archive index 17, configs 24 | |
| 16 full nodes, with settings for a drawn ring | 50 to 150 | 2,700 | Replay index 100, configs about 100 | Grown byte buffers 1,150, views of the last 16 rounds 1,150, 256 timelines 540 |

So no leak shows. What stays is 8 bytes per accepted update at a full node, the archive's index and the configs: about 0.4 kB per round for the 28 labs of the scenario, by arithmetic. RSS is a multiple of that, by `GOGC`.
These runs had no restarts, and do not explain the rest of the 2 kB.

## The whole scenario with heap profiles

`jinhollow localnet` ran all 2,032 rounds once, on three cores that other tests shared. Two full nodes that never restart wrote a heap profile every two minutes, with a sample per 2 KiB.
The slopes are the medians over all pairs of profiles from round 300 on.

| Subject | Bytes per round |
|---|---|
| Live heap: the replay index, 8 bytes per accepted update | 166 and 168 |
| Live heap: the configs of 20 roster changes; the archive's index | About 40; 12 and 16 |
| Live heap: grown byte buffers, the API's history of 1,024 rounds, and the ring of 1,024 pending handshakes | Up to 117, 25 and 41 |
| Live heap in all, which varies between 3.4 and 8.7 MB with the phase of the round | 35 and -93: no trend shows |
| RSS, by the test's formula: the median of all nodes | **3,700**, where 500 are allowed |
| RSS over the same rounds: two unprofiled full nodes that never restart; a light node | 3,400 and 2,200; -150 |
| RSS over the same rounds: the nodes that restart | From -22,600 to 12,600 |

**No leak shows, and the test still fails.** The permanent 0.23 kB alone take about 0.8 kB of RSS, because `GOGC` is 250 with a small model. Only a replay index outside the heap, or one that forgets, could meet the limit.
The rest of the RSS is not in the live heap, and is not explained. It does not come from the start: 20 rounds after one, the median RSS is 51.2 to 51.4 MB in each 400 rounds from round 800 on.
The CPU time did not grow: rounds 51-100 and 401-450 took 4.56 and 4.40 s.

The run broke no promise, and accepted 43,297 of 43,298 timely updates. A node with an empty disk needed over 5 s to fetch 2,000 rounds on the saturated cores, and so abstained
one round longer than the checker allows.

## The replay index has left the heap

It is now [on the disk](../replay-index.md), which removes 166 of the permanent 230 bytes per round, and 4.8 kB per round at 600 labs. What still grows with the rounds is the archive's index, by 17 bytes
per round, or 4.5 MB a year at the default period. Evicting it was rejected: a peer's request for a random old round would then cost the scan of a segment. `TestReplayIndexOf100000RoundsNeedsLittleMemoryAndNoScan`
and `TestReplayIsRejectedAfterARestartWithoutReadingOldTables` fail without the change. The scenario's RSS has not been measured again, so the entry stays open.
