# What each heuristic gains

**Problem.** Each heuristic was added after one bad run, often together with others, so few had a gain of their own on record. The hope was that many gain nothing,
and that deleting them would take `internal/protocol` back to the size of release 0.3.0. **That guess was wrong.** Of 102 heuristics, 5 could be deleted, with about 40 lines.

## Method

`scripts/run-ablations.py` compiles the simulator with one heuristic turned off by a source overlay, and runs the same seeds with and without it. `scripts/ablations.toml` has the edits
and the suites. The [table](#the-whole-table) rests on 6,424 simulated runs, of at most 150 full nodes. Nothing here ran at 600, or on real processes.

1. Every heuristic ran on the small suites of its area.
2. Those without a gain, a recorded gain or an attack to bound were turned off together at larger sizes (`joint-control`, `joint-data`). Both groups lost, and were split.
3. Others without a gain ran on the committed scenarios that they were meant for.

The simulator is chaotic: `noise` changes the gossip tick by 1 µs per node, and moves the mean of six loaded runs by 0.5 s and their control bytes by 7%. With this many comparisons, some
differences of two standard errors are chance too.

| Verdict, model-labelled | Meaning | Count |
|---|---|---|
| Gains | Some suite is clearly slower, sends more or loses updates without it | 42 |
| Journal | No clear gain here, but its entry has one in a case that these suites do not reach | 27 |
| Bound | No gain here. It bounds an attack or a failure that no suite has at its worst | 17 |
| Test | No gain here. A test of package `consensus` shows its case, and fails without it | 4 |
| Open | Kept on weak evidence or none. These are the next candidates | 7 |
| Deleted | | 5 |

## What was deleted

| Rule | Evidence |
|---|---|
| A held event's position is fetched only after twice the delay | The vote of 108 fork bombs changes by -0.02 ± 0.11 s |
| A branch request stops at the known fork | +0.07 ± 0.05 s, and 1% more bytes |
| The older events of a costly chain are followed | It changed 3 of 108 runs, by nothing on average |
| A neighbour that ignored a request for certificates is asked again after 2 s | It changed 1 of 128 runs. `fetch.Tracker` now does the job, after 8 s |
| Blob windows start anew in each round | **The rule lost:** 0.6 ± 0.14 s on mixed links, and 0.2 s on the ordinary day |

**The last deletion first caused a regression.** The reset had also cleared the mean latency. Without it, late answers of faulty peers raised the timeout from round to round, and a round
of 1.3 s took up to 15 s. A review found that with 24 rounds; no suite here has an adversary for more than four. The latency is reset again (`TestLateAnswersDoNotSlowLaterRounds`).
With that fix, restoring the whole reset still costs 0.62 ± 0.15 s.

## Wrong guesses and surprises

- **No gain in a small suite says little.** Hedging chunk requests gained nothing at 22 full nodes, and 1.9 s at 45 with slow uplinks. Reading the header back gained nothing in 128 random
  seeds, and saves an update in every run of its own scenario. The failure counts of gossip repair gained nothing after a freeze, and 0.4 s against fork bombs.
- **Doubling the timeout of upload attempts** lost on every suite but `overload`. Without it `TestUplinksOf16MbitLoseNoUpdateWithALongerPeriod` also fails: its rounds take 204 and 175 s instead of 176 and 194 s.
- **The first `frozen` suite showed that repair gains nothing.** Its labs published early, so the frozen nodes were back before the deadline. With late publishes, repair is worth 54 s.
- **Trees of least delay gain 0.12 s without faults, and lose 1.4 s when 30% freeze,** at 64 full nodes. Keys on trees lose 0.8 s there, and save a fifth of the bytes without faults. Both stay for
  their gains at 600 (`dissemination.md`). I did not trace the loss, and the trees have changed since.
- **The admission limit loses** 2 s against a flood of 10 nodes on slow CPUs. It is there for 199.
- **The simulator does not exercise the three overload rules.** Their signal measures descheduling on shared cores, which it does not model, so the runs are identical. `control-plane-cost.md` has real ones.
- **Of the rules for unapprovable updates, only silence shows:** 37 s. The rule for endorsers that cannot finish changed 1 of 146 runs. A unit test has its case, which would otherwise take the whole grace period.

## Parameters

| Option | Verdict |
|---|---|
| A package variable that a test overwrites | The fewest lines, but seeds run in parallel, and nodes of one seed could not differ |
| A field of the genesis config | Tuning would need a vote, and become a stored format |
| **An optional `*timing.Parameters` in each machine's options** | Built. 60 scenario seeds gave identical figures before and after. A lint keeps `internal/protocol` from reading the defaults |

`TestParameterSeeds` varies its 25 durations and 9 limits. The thresholds of single heuristics, such as the share that makes a holder lag, are still constants. The seeds found:

| Seed | Finding | Fix |
|---|---|---|
| 306 | With `MaxRoundTrip` below the network's, lossy paths lost 17 updates | The transfer relied on an inequality that no test stated. It is now listed, so seeds no longer draw that |
| 444 | A panic on a set of the wrong size, whatever the parameters | Another change had just fixed it |
| 960, 1280 | Under `event_flood`, an honest neighbour was disconnected as a flooder. Each repair brought the whole rest of the flood, of which a few events fitted. The defaults can reach that too | A leading creator is repaired 32 events at a time (`TestNeighborIsNotChargedForTheRepairsOfAFlood`) |
| 2942 | With a quarter of both `RequestQueueTime` and `GroupDuration`, 13 dripping labs make three honest updates be lost | **Not fixed.** The seed passes with either value restored. The defaults lose none, also on links of a quarter and an eighth of the rate. It also passes without the limit on the window that all labs share, which the dripping ones probably fill |

My first fix for seed 960, to repair only while the buffer is mostly free, changed nothing: the buffer was full of events beyond a gap. Seeds 1 to 1,600 ran
before the fix and 1,601 to 3,000 after it, with no other failure.

## Counts

| Count | 0.3.0 | Before | After | Goal |
|---|---|---|---|---|
| Timing parameters with a value of their own: constants, fields and formulas with a literal duration, anywhere in `internal/protocol` | 83 | 89 | 53 | 60 |
| All constants, duration fields and exported formulas of package `timing`, derived ones included | 102 | 108 | **88** | 60 |
| Kinds of token bucket | 8 | 1 | 1 | 1 |
| Schemes of request and retry | 7 | 7 | **6** | 2 |
| Lines of `internal/protocol` without tests | 21,098 | 23,356 | **24,196** | 19,700 |
| The same without generated code | 19,482 | 21,730 | **22,570** | |

- Most durations went by merging those of equal value and meaning. The remaining formulas could be inlined, but would then escape the tested inequalities.
- Two limits count per fixed interval instead of using the bucket: the relay's bytes of proposals, and the repeats of one blob chunk.
- The schemes are `fetch.Tracker`, `fetch.Query`, the fetches of the DAG, gossip's repair, the attempts of an upload, and the fan-out for explanations. Queries, the DAG's fetches and redials now share
  `fetch.Backoff`. Repair and the DAG choose a peer per item by its claims, an upload pushes, and explanations run outside the replica, so none fits the first two.
- The changes of this entry took 16 lines from the package in all. Fixes of other faults added the rest.

## The suites

Times are in seconds, and each cell is the mean over runs and rounds of the slowest or busiest node. *Sync* runs from the last timely publish to the model, *decision* from the deadline to the certificate,
and *vote* from the first cut. Plans have no sync time. *Lost* counts timely honest updates, and *violations* the runs that fail a check. An empty cell is 0.

| Suite | Runs of | Commit | Runs | Sync | Decision | Vote | Control | Payload | Lost | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| seeds | Scenario seeds | 157e1eb | 48 | 8.64 | 1.37 | 0.29 | 0.10 MB | 42.54 MB |  |  |
| plans | Fault plan seeds | 157e1eb | 80 |  | 1.42 | 0.26 | 0.66 MB |  |  |  |
| votes | `delays_until_deadline` at 31, `best_ranked_down` at 43 | 157e1eb | 12 |  | 7.62 | 0.38 | 0.25 MB |  |  |  |
| bombs | `delayed_fork_bomb` at 19, `timed_fork_bomb` at 43 | 157e1eb | 28 |  | 4.26 | 4.22 | 0.31 MB |  |  |  |
| sites | 64 full nodes at three sites, tiny updates | 157e1eb | 2 | 1.84 | 1.82 | 0.80 | 0.20 MB | 0.73 MB |  |  |
| frozen | Those, and 30% freeze after publishing | 157e1eb | 6 | 4.63 | 4.35 | 1.68 | 0.24 MB | 0.84 MB |  |  |
| slow-cpu | Those at 1/100 of the CPU speed | 157e1eb | 2 | 5.11 | 5.02 | 1.72 | 0.21 MB | 0.71 MB |  |  |
| flood | 31 such slow nodes, f with `event_flood` | 157e1eb | 2 | 13.23 | 11.36 | 4.45 | 1.06 MB | 0.29 MB |  |  |
| links | 22 full nodes at 250 Mbit/s, 100 labs, true size: even, mixed, lossy, one slow uplink | 157e1eb | 6 | 31.93 | 24.48 | 0.83 | 0.95 MB | 1356.88 MB |  |  |
| holders | That network with f frozen, cut off, slow, fetching only, censoring or wrong | 157e1eb | 6 | 38.77 | 31.03 | 1.00 | 0.55 MB | 1033.08 MB |  |  |
| labs | That network with six kinds of faulty labs | 157e1eb | 6 | 27.14 | 23.07 | 0.98 | 0.52 MB | 703.96 MB |  |  |
| drawn | 48 full nodes on a drawn ring: even, frozen, mixed | 157e1eb | 3 | 15.30 | 11.76 | 1.02 | 0.91 MB | 497.19 MB |  |  |
| large-bombs | Fork bombs at 19, 43 and 100 | f7b8b96 | 108 |  | 4.94 | 4.92 | 0.37 MB |  |  |  |
| large-forks | `fork` at 100 | f7b8b96 | 2 |  |  | 0.68 | 0.42 MB |  |  |  |
| large-votes | `delays_until_deadline` at 100 | f7b8b96 | 2 |  | 7.88 | 0.35 | 1.11 MB |  |  |  |
| large-frozen | `frozen` at 150 | f7b8b96 | 3 | 5.36 | 5.10 | 1.65 | 0.51 MB | 2.68 MB |  |  |
| true-size | Five committed scenarios with 45 full nodes. The violation is an adversary whose round was left out | f7b8b96 | 5 | 40.54 | 34.85 | 1.12 | 3.35 MB | 6030.11 MB |  | 1 |
| true-size-150 | `scale/150-ordinary-day` | f7b8b96 | 1 | 11.82 | 10.12 | 1.08 | 2.91 MB | 1414.74 MB |  |  |
| true-size-150 | `scale/150-ordinary-day` | d547a64 | 1 | 11.93 | 9.99 | 1.09 | 2.26 MB | 1387.07 MB |  |  |
| true-size-slow | `links/slow-uplinks` with 150 labs, `transfer/slow-serve` | f7b8b96 | 2 | 43.91 | 38.90 | 0.89 | 3.01 MB | 4131.89 MB |  |  |
| true-size-day | `sync/ordinary-day` | f7b8b96 | 1 | 28.53 | 20.82 | 1.09 | 1.92 MB | 3581.19 MB |  |  |
| more-links | Ten mixed networks, four with one core | f7b8b96 | 14 | 29.54 | 20.67 | 0.85 | 1.11 MB | 1382.35 MB |  |  |
| eclipse | `faults/surrounded-full-node` | d547a64 | 2 | 11.90 | 2.44 | 0.61 | 0.29 MB | 0.66 MB |  |  |
| surrounded-lab | `faults/surrounded-light-node` | d547a64 | 8 | 11.74 | 1.85 | 0.48 | 0.08 MB | 0.17 MB |  |  |
| frozen-uplinks | `clock/frozen-uplinks`, `clock/frozen-before-deadline` | d547a64 | 8 | 7.17 | 4.55 | 1.77 | 0.16 MB | 4.90 MB |  |  |
| partitions | `clock/partition-at-each-phase`, `faults/even-split` | d547a64 | 9 | 1.75 | 0.78 | 0.24 | 0.05 MB | 0.42 MB |  |  |
| short-day | `short/ordinary-day` | d547a64 | 40 | 6.88 | 2.85 | 0.80 | 0.07 MB | 1.29 MB |  |  |
| overload | 60 labs, 15 full nodes at 16 Mbit/s, which must lose updates | d547a64 | 2 | 144.20 | 95.88 | 0.83 | 1.21 MB | 263.96 MB | 135 | 2 |
| slow-uplinks | `links/slow-uplinks`, 19 full nodes, 150 labs | d547a64 | 3 | 12.88 | 9.85 | 0.48 | 1.16 MB | 1543.67 MB |  |  |

## The whole table

Times are the mean difference from the unchanged code, with its standard error, so a positive one is a gain of the heuristic. *Lost* and *violations* are totals, to be compared with the suite's.
A name links to the entry with the heuristic's origin; the others have only this one.

`joint-control` is `gossip-failure-counts`, `gossip-heights-at-subscription` and the three deleted rules against forks. `joint-data` is `blob-reset-windows`, `blob-primary-stripes-first`, `chunk-hedging`,
`chunk-fastest-first`, `chunk-start-rotation` and `upload-attempt-doubling`.

| Turned off | Verdict | Suite | Changed runs | Sync | Decision | Vote | Control | Payload | Lost | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| noise |  | seeds | 48/48 | +0.00 ± 0.02 | -0.01 ± 0.02 | +0.01 ± 0.01 |  |  |  |  |
|  |  | plans | 54/80 |  | -0.09 ± 0.07 | -0.01 ± 0.02 | +1% |  |  |  |
|  |  | votes | 12/12 |  | -0.06 ± 0.03 | -0.07 ± 0.03 | -2% |  |  |  |
|  |  | bombs | 28/28 |  | -0.13 ± 0.36 | -0.13 ± 0.36 | -2% |  |  |  |
|  |  | sites | 2/2 | -0.00 ± 0.00 | -0.00 ± 0.00 | +0.00 ± 0.00 |  |  |  |  |
|  |  | frozen | 6/6 | -0.03 ± 0.02 | -0.03 ± 0.02 | -0.01 ± 0.02 | +1% | -2% |  |  |
|  |  | slow-cpu | 1/2 | -0.00 ± 0.00 | +0.00 ± 0.00 | +0.00 ± 0.00 |  |  |  |  |
|  |  | flood | 0/2 |  |  |  |  |  |  |  |
|  |  | links | 6/6 | -0.48 ± 0.51 | +0.26 ± 0.31 | +0.03 ± 0.04 | +7% | +1% |  |  |
|  |  | holders | 6/6 | +0.38 ± 0.46 | +0.40 ± 0.49 | -0.01 ± 0.01 |  | +1% |  |  |
|  |  | labs | 6/6 | +0.18 ± 0.39 | +0.35 ± 0.25 | -0.10 ± 0.09 | +3% | -1% |  |  |
|  |  | drawn | 3/3 | +0.33 ± 0.22 | +0.39 ± 0.30 | +0.01 ± 0.01 | -2% | -5% |  |  |
|  |  | true-size-slow | 2/2 | +0.03 ± 0.12 | +1.00 ± 0.68 | +0.03 ± 0.04 | -3% | +1% |  |  |
| [gossip-least-delay-trees](dissemination.md) | Gains | plans | 9/80 |  | -0.05 ± 0.06 | -0.02 ± 0.04 |  |  |  |  |
|  |  | votes | 12/12 |  | +0.14 ± 0.04 | +0.08 ± 0.05 | -8% |  |  |  |
|  |  | sites | 2/2 | +0.12 ± 0.01 | +0.12 ± 0.02 | +0.04 ± 0.01 | -8% | -6% |  |  |
|  |  | frozen | 6/6 | -1.42 ± 0.40 | -1.37 ± 0.41 | -0.24 ± 0.03 | -20% | -5% |  |  |
| [gossip-repair](dissemination.md) | Gains | votes | 8/12 |  | -3.78 ± 1.14 | -0.18 ± 0.06 |  |  |  | 6 |
|  |  | frozen | 6/6 | +54.18 ± 3.34 | +54.18 ± 3.36 | +34.55 ± 11.55 | +65% | +3% |  |  |
| [gossip-repair-moves-subscription](dissemination.md) | Gains | plans | 29/80 |  | -0.01 ± 0.01 | -0.01 ± 0.01 | -1% |  |  |  |
|  |  | votes | 8/12 |  | +0.67 ± 0.20 | +0.49 ± 0.15 | +4% |  |  |  |
|  |  | frozen | 6/6 | +2.46 ± 0.27 | +2.52 ± 0.28 | +2.74 ± 0.20 | +10% |  |  |  |
|  |  | slow-cpu | 2/2 | -0.01 ± 0.01 | -0.02 ± 0.01 | -0.01 ± 0.00 | -1% | +1% |  |  |
| [gossip-failure-counts](dissemination.md) | Gains | plans | 16/80 |  | -0.00 ± 0.00 | -0.00 ± 0.00 | +1% |  |  |  |
|  |  | votes | 6/12 |  | -0.15 ± 0.05 | -0.15 ± 0.05 | -16% |  |  |  |
|  |  | frozen | 6/6 | -0.02 ± 0.06 | -0.02 ± 0.06 | -0.02 ± 0.06 |  |  |  |  |
|  |  | large-bombs | 106/108 |  | +0.42 ± 0.19 | +0.42 ± 0.20 | -2% |  |  |  |
|  |  | large-frozen | 0/3 |  |  |  |  |  |  |  |
| [gossip-duplicate-timeout](dissemination.md) | Journal | plans | 13/80 |  | +0.00 ± 0.01 | +0.00 ± 0.01 |  |  |  |  |
|  |  | votes | 6/12 |  | +0.02 ± 0.02 | +0.00 ± 0.03 | +5% |  |  |  |
|  |  | sites | 2/2 | -0.00 ± 0.00 | -0.00 ± 0.00 | +0.00 ± 0.00 |  |  |  |  |
|  |  | frozen | 6/6 | -0.03 ± 0.06 | -0.03 ± 0.06 | -0.03 ± 0.06 | +1% |  |  |  |
|  |  | slow-cpu | 2/2 | +0.01 ± 0.00 | +0.01 ± 0.00 | +0.01 ± 0.00 |  | -3% |  |  |
| [gossip-overload-repair-timeout](control-plane-cost.md) | Journal | slow-cpu | 0/2 |  |  |  |  |  |  |  |
|  |  | flood | 0/2 |  |  |  |  |  |  |  |
| [gossip-overload-tick](dissemination.md) | Journal | slow-cpu | 0/2 |  |  |  |  |  |  |  |
|  |  | flood | 0/2 |  |  |  |  |  |  |  |
| [gossip-vote-tick](control-plane-cost.md) | Gains | sites | 2/2 | +0.01 ± 0.00 | +0.01 ± 0.00 | +0.01 ± 0.00 |  | -1% |  |  |
|  |  | slow-cpu | 2/2 | +0.02 ± 0.01 | +0.02 ± 0.01 | +0.02 ± 0.01 | -1% |  |  |  |
| [gossip-announce-turns](control-plane-cost.md) | Gains | votes | 12/12 |  | -0.04 ± 0.04 | -0.04 ± 0.04 | +2% |  |  |  |
|  |  | frozen | 6/6 | -0.05 ± 0.03 | -0.00 ± 0.05 | +0.01 ± 0.06 | +5% | +2% |  |  |
|  |  | slow-cpu | 2/2 | +0.11 ± 0.03 | +0.09 ± 0.02 | +0.06 ± 0.03 | +12% | -1% |  |  |
| [gossip-key-trees](dissemination.md) | Gains | sites | 2/2 | -0.05 ± 0.01 | -0.05 ± 0.01 | +0.00 ± 0.00 | +30% | -1% |  |  |
|  |  | frozen | 6/6 | -0.79 ± 0.41 | -0.74 ± 0.43 | +0.36 ± 0.10 | +13% | +1% |  |  |
|  |  | slow-cpu | 2/2 | -0.08 ± 0.01 | -0.08 ± 0.01 | -0.00 ± 0.00 | +25% | -1% |  |  |
| [gossip-stalled-rotation](dissemination.md) | Bound | plans | 5/80 |  | +0.00 ± 0.00 | +0.00 ± 0.00 |  |  |  |  |
|  |  | votes | 12/12 |  | -0.03 ± 0.02 | -0.10 ± 0.04 | -7% |  |  |  |
|  |  | frozen | 6/6 | -0.08 ± 0.10 | -0.03 ± 0.10 | +0.00 ± 0.07 | -2% | +2% |  |  |
|  |  | eclipse | 0/2 |  |  |  |  |  |  |  |
| gossip-heights-at-subscription | Gains | plans | 53/80 |  | -0.02 ± 0.03 | +0.01 ± 0.01 |  |  |  |  |
|  |  | votes | 12/12 |  | -0.00 ± 0.02 | -0.02 ± 0.02 | -1% |  |  |  |
|  |  | frozen | 6/6 | +0.03 ± 0.03 | +0.01 ± 0.03 | -0.01 ± 0.03 | +3% |  |  |  |
|  |  | large-frozen | 3/3 | +0.06 ± 0.06 | +0.07 ± 0.07 | +0.06 ± 0.06 | +5% |  |  |  |
| [gossip-fetch-from-claimants](fork-floods.md) | Gains | bombs | 24/28 |  | +1.00 ± 0.22 | +1.00 ± 0.22 | -2% |  |  |  |
| [gossip-checksums](fork-floods.md) | Bound | plans | 21/80 |  | +0.01 ± 0.00 | +0.01 ± 0.00 |  |  |  |  |
|  |  | bombs | 26/28 |  | +0.12 ± 0.25 | +0.12 ± 0.25 | +2% |  |  |  |
| gossip-send-window | Bound | bombs | 0/28 |  |  |  |  |  |  |  |
|  |  | flood | 2/2 | +0.04 ± 0.27 | -0.05 ± 0.22 | +0.22 ± 0.34 | -1% | -1% |  |  |
| gossip-backlog-headers | Bound | flood | 2/2 | +0.60 ± 0.70 | -1.11 ± 0.54 | +0.73 ± 0.94 |  |  |  |  |
| [dag-forker-burst](fork-floods.md) | Journal | plans | 0/80 |  |  |  |  |  |  |  |
|  |  | bombs | 14/28 |  | +0.01 ± 0.13 | +0.01 ± 0.13 |  |  |  |  |
| [dag-waiting-creators](fork-floods.md) | Journal | plans | 0/80 |  |  |  |  |  |  |  |
|  |  | bombs | 12/28 |  | +0.00 ± 0.00 | +0.00 ± 0.00 |  |  |  |  |
| [dag-honest-need-rate](fork-floods.md) | Journal | bombs | 18/28 |  | +0.00 ± 0.00 | +0.00 ± 0.00 |  |  |  |  |
| [dag-branches-first](fork-floods.md) | Journal | bombs | 12/28 |  | +0.21 ± 0.16 | +0.21 ± 0.16 |  |  |  |  |
| dag-branch-length | **Deleted** | bombs | 8/28 |  | +0.09 ± 0.13 | +0.09 ± 0.13 |  |  |  |  |
|  |  | large-bombs | 52/108 |  | +0.07 ± 0.05 | +0.07 ± 0.05 | +1% |  |  |  |
| dag-prompt-scan | Gains | plans | 10/80 |  | -0.04 ± 0.06 | -0.03 ± 0.04 |  |  |  |  |
|  |  | bombs | 28/28 |  | +2.37 ± 0.37 | +2.37 ± 0.37 | -1% |  |  |  |
| dag-decoy-wait | **Deleted** | plans | 5/80 |  | -0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | votes | 6/12 |  | -0.03 ± 0.02 | -0.05 ± 0.03 |  |  |  |  |
|  |  | bombs | 24/28 |  | +0.06 ± 0.18 | +0.06 ± 0.18 |  |  |  |  |
|  |  | large-bombs | 103/108 |  | -0.02 ± 0.11 | -0.02 ± 0.11 | +1% |  |  |  |
| [dag-fetch-backoff](fork-floods.md) | Gains | plans | 8/80 |  | -0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | bombs | 24/28 |  | -0.36 ± 0.29 | -0.36 ± 0.29 | +10% |  |  |  |
| [dag-admission-limit](resource-layer.md) | Bound | flood | 2/2 | -2.05 ± 1.25 | -2.54 ± 1.20 | -3.03 ± 0.82 | -15% | +2% |  |  |
| [consensus-quarantine](fork-floods.md) | Bound | plans | 5/80 |  | -0.00 ± 0.00 | +0.00 ± 0.00 |  |  |  |  |
|  |  | bombs | 26/28 |  | +0.24 ± 0.31 | +0.24 ± 0.31 |  |  |  |  |
|  |  | sites | 0/2 |  |  |  |  |  |  |  |
| [consensus-follow-cost](fork-floods.md) | Bound | bombs | 18/28 |  | +0.16 ± 0.17 | +0.16 ± 0.17 | +1% |  |  |  |
| consensus-follow-older-events | **Deleted** | plans | 1/80 |  |  |  |  |  |  |  |
|  |  | bombs | 2/28 |  | +0.05 ± 0.09 | +0.05 ± 0.09 |  |  |  |  |
|  |  | large-bombs | 3/108 |  | -0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
| [consensus-stall-lag](resource-layer.md) | Journal | bombs | 0/28 |  |  |  |  |  |  |  |
|  |  | flood | 2/2 | -0.13 ± 0.14 | +0.04 ± 0.04 | -0.04 ± 0.18 | -1% | +8% |  |  |
| [consensus-progress-credit](resource-layer.md) | Journal | plans | 0/80 |  |  |  |  |  |  |  |
|  |  | bombs | 8/28 |  | +0.07 ± 0.07 | +0.07 ± 0.07 | +1% |  |  |  |
|  |  | flood | 2/2 | -0.92 ± 0.66 | -0.90 ± 0.58 | -2.34 ± 0.92 | +5% |  |  |  |
| [consensus-banned-forkers](resource-layer.md) | Bound | seeds | 4/48 | -0.04 ± 0.02 | -0.04 ± 0.02 | +0.00 ± 0.00 |  |  |  |  |
|  |  | plans | 2/80 |  | -0.50 ± 0.50 |  |  |  |  |  |
| consensus-contested-wait | Test | seeds | 0/48 |  |  |  |  |  |  |  |
|  |  | plans | 0/80 |  |  |  |  |  |  |  |
|  |  | votes | 0/12 |  |  |  |  |  |  |  |
|  |  | partitions | 0/9 |  |  |  |  |  |  |  |
| [consensus-stuck](giving-up.md) | Gains | seeds | 8/48 | +0.02 ± 0.01 | +0.01 ± 0.01 | +0.00 ± 0.01 | -2% |  |  |  |
|  |  | plans | 12/80 |  | +0.46 ± 0.46 | -0.03 ± 0.04 | +1% |  |  |  |
|  |  | votes | 12/12 |  | +36.92 ± 0.03 | +0.69 ± 0.19 | +30% |  |  |  |
|  |  | labs | 4/6 | +0.05 ± 0.03 | +0.02 ± 0.02 | +0.01 ± 0.01 |  |  |  |  |
| [consensus-silence](giving-up.md) | Gains | seeds | 0/48 |  |  |  |  |  |  |  |
|  |  | plans | 4/80 |  | +0.46 ± 0.46 | -0.04 ± 0.04 |  |  |  |  |
|  |  | votes | 12/12 |  | +36.92 ± 0.03 | +0.69 ± 0.19 | +30% |  |  |  |
|  |  | labs | 0/6 |  |  |  |  |  |  |  |
| [consensus-controversial](giving-up.md) | Bound | seeds | 0/48 |  |  |  |  |  |  |  |
|  |  | plans | 1/80 |  |  | -0.00 ± 0.00 |  |  |  |  |
|  |  | votes | 0/12 |  |  |  |  |  |  |  |
|  |  | labs | 0/6 |  |  |  |  |  |  |  |
| [consensus-unendorsable](giving-up.md) | Bound | seeds | 0/48 |  |  |  |  |  |  |  |
|  |  | plans | 1/80 |  |  | -0.00 ± 0.00 |  |  |  |  |
|  |  | votes | 0/12 |  |  |  |  |  |  |  |
|  |  | labs | 0/6 |  |  |  |  |  |  |  |
| consensus-inherit-accepts | Bound | seeds | 1/48 | +0.00 ± 0.00 | +0.00 ± 0.00 | +0.00 ± 0.00 |  |  |  |  |
|  |  | plans | 4/80 |  | +0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | votes | 0/12 |  |  |  |  |  |  |  |
|  |  | partitions | 0/9 |  |  |  |  |  |  |  |
| [consensus-malformed](giving-up.md) | Gains | seeds | 9/48 | +0.13 ± 0.05 | +0.13 ± 0.05 | +0.00 ± 0.00 |  | +1% |  |  |
|  |  | labs | 3/6 | +0.10 ± 0.57 | +0.36 ± 0.37 | -0.13 ± 0.13 |  | +1% |  |  |
| consensus-confirm-wait | Bound | plans | 14/80 |  | +0.02 ± 0.01 | +0.04 ± 0.02 | +2% |  |  |  |
|  |  | votes | 2/12 |  | +0.00 ± 0.00 | +0.00 ± 0.00 |  |  |  |  |
|  |  | frozen | 0/6 |  |  |  |  |  |  |  |
|  |  | partitions | 0/9 |  |  |  |  |  |  |  |
| [consensus-leader-wait](stopped-leaders.md) | Bound | plans | 19/80 |  | +0.01 ± 0.02 | +0.02 ± 0.02 |  |  |  |  |
|  |  | votes | 0/12 |  |  |  |  |  |  |  |
|  |  | partitions | 0/9 |  |  |  |  |  |  |  |
| consensus-pause-after-decision | Test | plans | 68/80 |  | -0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | sites | 2/2 | +0.00 ± 0.00 | +0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
| [consensus-reduce-parents](event-format.md) | Gains | bombs | 28/28 |  | -0.13 ± 0.49 | -0.13 ± 0.49 | +6% |  |  |  |
|  |  | sites | 2/2 | +0.00 ± 0.00 | +0.00 ± 0.00 | +0.00 ± 0.00 | +2% | -1% |  |  |
| consensus-first-approval-flush | Test | seeds | 17/48 | +0.01 ± 0.02 | +0.00 ± 0.02 | -0.00 ± 0.01 |  |  |  |  |
|  |  | sites | 0/2 |  |  |  |  |  |  |  |
|  |  | slow-cpu | 0/2 |  |  |  |  |  |  |  |
| [consensus-complete-batch](event-format.md) | Test | seeds | 21/48 | +0.04 ± 0.03 | +0.03 ± 0.02 | +0.00 ± 0.00 | -1% |  |  |  |
|  |  | sites | 0/2 |  |  |  |  |  |  |  |
|  |  | slow-cpu | 0/2 |  |  |  |  |  |  |  |
| [consensus-overload-batch](control-plane-cost.md) | Journal | slow-cpu | 0/2 |  |  |  |  |  |  |  |
|  |  | flood | 0/2 |  |  |  |  |  |  |  |
| query-spare-calls | Open | seeds | 47/48 | -0.02 ± 0.04 | -0.00 ± 0.03 | +0.00 ± 0.01 | -4% | +1% |  |  |
|  |  | plans | 80/80 |  | -0.58 ± 0.51 | +0.02 ± 0.02 | +4% |  |  |  |
|  |  | frozen-uplinks | 8/8 | -0.01 ± 0.02 | +0.00 ± 0.01 | +0.01 ± 0.01 | -2% | +5% |  |  |
| query-slow-calls | Gains | seeds | 2/48 | +0.00 ± 0.00 | +0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | plans | 24/80 |  | -0.14 ± 0.10 | -0.04 ± 0.04 |  |  |  |  |
|  |  | frozen-uplinks | 8/8 | +6.30 ± 2.63 | +6.30 ± 2.63 | +6.30 ± 2.63 |  |  |  |  |
| catchup-ask-again | **Deleted** | seeds | 1/48 | +0.00 ± 0.00 | -0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | plans | 0/80 |  |  |  |  |  |  |  |
| catchup-uplink-rotation | Bound | seeds | 43/48 | -0.01 ± 0.02 | -0.00 ± 0.02 | -0.00 ± 0.00 |  |  |  |  |
|  |  | plans | 59/80 |  | -0.07 ± 0.06 | -0.04 ± 0.04 | +1% |  |  |  |
|  |  | surrounded-lab | 8/8 | +0.06 ± 0.03 | +0.04 ± 0.03 | -0.00 ± 0.01 | +1% | -1% |  |  |
| [catchup-frozen-uplink-poll](round-clock.md) | Gains | seeds | 14/48 | -0.01 ± 0.02 | +0.00 ± 0.00 | -0.00 ± 0.00 | -3% |  |  |  |
|  |  | plans | 18/80 |  | -0.09 ± 0.09 | -0.02 ± 0.01 | -1% |  |  |  |
|  |  | frozen-uplinks | 8/8 | +11.21 ± 4.24 | +11.21 ± 4.24 | +11.21 ± 4.24 |  |  |  |  |
| catchup-header-read-back | Gains | seeds | 40/48 | -0.02 ± 0.02 | -0.02 ± 0.02 | -0.01 ± 0.01 |  |  |  |  |
|  |  | plans | 53/80 |  | -0.07 ± 0.06 | -0.03 ± 0.04 | +1% |  |  |  |
|  |  | surrounded-lab | 8/8 | +0.03 ± 0.02 | +0.02 ± 0.02 | +0.00 ± 0.01 |  | +11% | 8 | 8 |
| catchup-push-certificates | Gains | seeds | 43/48 | +0.07 ± 0.04 | +0.11 ± 0.03 | +0.09 ± 0.02 |  | +1% |  |  |
| [blob-hedging](overlapped-tail.md) | Gains | links | 6/6 | -0.70 ± 0.55 | -0.09 ± 0.11 | +0.02 ± 0.01 | -8% | -3% |  |  |
|  |  | holders | 6/6 | +7.65 ± 2.27 | +0.00 ± 0.00 | +0.00 ± 0.00 | -1% | +1% |  |  |
| [blob-idle-delay](fetch-rule.md) | Journal | links | 6/6 | -0.13 ± 0.15 | -0.17 ± 0.14 | +0.02 ± 0.02 | +10% | +1% |  |  |
| [blob-extra-call-doubling](overlapped-tail.md) | Bound | links | 0/6 |  |  |  |  |  |  |  |
|  |  | holders | 0/6 |  |  |  |  |  |  |  |
|  |  | overload | 0/2 |  |  |  |  |  | 135 | 2 |
| [blob-light-window](source-selection.md) | Gains | links | 6/6 | +0.03 ± 0.37 | +0.04 ± 0.14 | +0.01 ± 0.01 | +7% | +4% |  |  |
|  |  | holders | 6/6 | +1.49 ± 0.71 | +0.00 ± 0.00 | +0.00 ± 0.00 |  | +2% |  |  |
| [blob-slow-peers](source-selection.md) | Journal | links | 6/6 | +0.02 ± 0.52 | +0.00 ± 0.05 | +0.02 ± 0.01 | +40% |  |  |  |
|  |  | holders | 6/6 | +0.23 ± 0.12 | -0.00 ± 0.00 | -0.00 ± 0.00 |  | +1% |  |  |
|  |  | slow-uplinks | 3/3 | +2.13 ± 1.30 | +0.07 ± 0.12 | +0.01 ± 0.01 | +37% | +1% |  |  |
| [blob-prefetch](overlapped-tail.md) | Gains | links | 6/6 | -0.25 ± 0.44 | -0.33 ± 0.13 | -0.02 ± 0.02 | +3% | -4% |  |  |
|  |  | holders | 6/6 | +0.62 ± 0.27 | +0.00 ± 0.00 | +0.00 ± 0.00 | -1% | -4% |  |  |
|  |  | drawn | 3/3 | +0.05 ± 1.07 | +0.01 ± 0.06 | -0.01 ± 0.01 | -20% | -8% |  |  |
|  |  | true-size-150 | 1/1 | +1.24 | +0.01 | -0.00 |  | -2% |  |  |
| blob-reset-windows | **Deleted** | links | 6/6 | -0.38 ± 0.36 | +0.04 ± 0.14 | +0.01 ± 0.01 | +8% | +3% |  |  |
|  |  | true-size-slow | 2/2 | +0.32 ± 0.69 | +0.04 ± 0.04 | +0.01 ± 0.01 | -1% |  |  |  |
|  |  | true-size-day | 1/1 | -0.23 | +0.05 | -0.00 |  |  |  |  |
|  |  | more-links | 14/14 | -0.60 ± 0.14 | -0.00 ± 0.00 | -0.00 ± 0.00 | -4% |  |  |  |
| blob-primary-stripes-first | Open | holders | 5/6 | -0.01 ± 0.04 | -0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | true-size-slow | 2/2 | -0.72 ± 0.66 | +0.03 ± 0.03 | +0.00 ± 0.01 | +3% |  |  |  |
|  |  | more-links | 10/14 | +0.16 ± 0.11 | -0.03 ± 0.04 | +0.01 ± 0.01 | -3% |  |  |  |
| [blob-expected-table](overlapped-tail.md) | Journal | links | 6/6 | +0.33 ± 0.25 | -0.14 ± 0.11 | +0.00 ± 0.00 |  |  |  |  |
| [chunk-common-delay](source-selection.md) | Journal | slow-cpu | 0/2 |  |  |  |  |  |  |  |
|  |  | links | 5/6 | -0.51 ± 0.44 | -0.07 ± 0.16 | +0.03 ± 0.03 | +5% | +1% |  |  |
|  |  | holders | 6/6 | +0.50 ± 0.37 | +0.42 ± 0.35 | +0.01 ± 0.01 |  |  |  |  |
|  |  | overload | 2/2 | -0.50 ± 0.22 | +0.14 ± 0.94 | +0.02 ± 0.03 | +7% | +1% | 138 | 2 |
| [chunk-loss-delay](source-selection.md) | Journal | links | 6/6 | +2.66 ± 3.44 | +2.86 ± 3.16 | +0.01 ± 0.01 | +16% | +6% |  |  |
| [chunk-bottlenecks](source-selection.md) | Gains | links | 6/6 | +4.80 ± 1.84 | +5.37 ± 1.77 | +0.01 ± 0.01 | +27% | +2% |  |  |
|  |  | holders | 6/6 | +0.14 ± 0.25 | +0.13 ± 0.17 | +0.01 ± 0.02 | +1% | +1% |  |  |
| [chunk-hedging](source-selection.md) | Gains | links | 6/6 | +0.08 ± 0.12 | +0.01 ± 0.11 | +0.02 ± 0.02 | +10% |  |  |  |
|  |  | holders | 6/6 | +0.13 ± 0.21 | +0.24 ± 0.21 | +0.01 ± 0.01 |  |  |  |  |
|  |  | drawn | 3/3 | -0.24 ± 0.26 | -0.10 ± 0.13 | -0.01 ± 0.00 | -3% | -2% |  |  |
|  |  | true-size-slow | 2/2 | +1.89 ± 0.48 | +3.25 ± 0.41 | -0.02 ± 0.01 | +4% | +2% |  |  |
| [chunk-initial-window](source-selection.md) | Journal | seeds | 17/48 | +0.00 ± 0.00 | -0.00 ± 0.00 | +0.00 ± 0.01 | +2% | -1% |  |  |
|  |  | links | 1/6 | -0.54 ± 0.54 | -0.15 ± 0.15 | +0.00 ± 0.00 |  | -1% |  |  |
| [chunk-total-window](fetch-rule.md) | Gains | links | 6/6 | +0.21 ± 0.57 | -0.45 ± 0.29 | +0.03 ± 0.04 | +90% | -2% |  |  |
|  |  | overload | 2/2 | +0.58 ± 0.44 | +1.41 ± 0.85 | +0.01 ± 0.02 | +40% | -1% | 145 | 2 |
| [chunk-rate-meter](fetch-rule.md) | Gains | seeds | 2/48 | +0.00 ± 0.00 | +0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | links | 4/6 | +1.55 ± 0.75 | -0.05 ± 0.20 | -0.00 ± 0.02 | +42% |  |  |  |
|  |  | overload | 0/2 |  |  |  |  |  | 135 | 2 |
| [chunk-groups](fetch-rule.md) | Gains | links | 5/6 | -0.95 ± 0.74 | -0.86 ± 0.50 | +0.05 ± 0.02 | +51% | -4% |  |  |
|  |  | holders | 6/6 | +0.55 ± 0.68 | -0.40 ± 0.25 | +0.01 ± 0.02 | +2% |  |  |  |
|  |  | overload | 2/2 | -0.29 ± 1.50 | -3.05 ± 4.33 | +0.18 ± 0.15 | +922% | -8% | 202 | 2 |
| [chunk-backlog-priority](fetch-rule.md) | Gains | links | 6/6 | -1.35 ± 0.61 | -0.49 ± 0.24 | +0.00 ± 0.02 | +10% | -4% |  |  |
|  |  | holders | 6/6 | +0.30 ± 0.90 | +0.12 ± 0.56 | +0.02 ± 0.03 | +3% | +4% | 1 | 1 |
|  |  | drawn | 3/3 | +0.46 ± 0.39 | +0.53 ± 0.38 | +0.00 ± 0.03 | -4% | -7% |  |  |
|  |  | overload | 2/2 | +0.03 ± 0.31 | +0.80 ± 0.88 | -0.04 ± 0.02 | +384% | -10% | 172 | 2 |
| chunk-fastest-first | Open | links | 6/6 | -0.26 ± 0.62 | -0.13 ± 0.44 | +0.03 ± 0.05 | +6% | -6% |  |  |
|  |  | holders | 6/6 | +0.04 ± 0.25 | +0.24 ± 0.26 | +0.03 ± 0.02 | +1% | +1% |  |  |
|  |  | true-size-slow | 2/2 | -0.31 ± 0.95 | +0.73 ± 0.29 | +0.01 ± 0.00 | -5% | +5% |  |  |
|  |  | more-links | 14/14 | +0.54 ± 0.42 | +0.37 ± 0.32 | +0.01 ± 0.01 | +3% | -1% |  |  |
| chunk-start-rotation | Open | links | 6/6 | -0.61 ± 0.60 | +0.32 ± 0.39 | +0.05 ± 0.03 |  | -1% |  |  |
|  |  | true-size-slow | 2/2 | +1.94 ± 1.40 | +3.06 ± 2.12 | +0.08 ± 0.01 |  | +4% |  |  |
| [chunk-relayed-first-copies](fetch-rule.md) | Bound | seeds | 18/48 | +0.04 ± 0.03 | +0.02 ± 0.02 | -0.01 ± 0.00 | -1% | -1% |  |  |
|  |  | holders | 6/6 | -0.54 ± 0.13 | -0.28 ± 0.09 | +0.04 ± 0.02 | -1% | -1% |  |  |
|  |  | surrounded-lab | 8/8 | -0.02 ± 0.02 | -0.04 ± 0.02 | -0.01 ± 0.00 | +1% | +4% |  |  |
| [chunk-busy-batch](source-selection.md) | Journal | sites | 0/2 |  |  |  |  |  |  |  |
|  |  | slow-cpu | 0/2 |  |  |  |  |  |  |  |
| [upload-debt](fetch-rule.md) | Gains | links | 6/6 | -0.15 ± 0.25 | +0.07 ± 0.13 | +0.00 ± 0.01 | +16% | +2% |  |  |
|  |  | holders | 6/6 | +2.14 ± 1.89 | +2.41 ± 1.89 | -0.01 ± 0.01 | +3% | +29% | 1 | 1 |
| [upload-congested-uplink](source-selection.md) | Gains | seeds | 10/48 | -0.01 ± 0.01 | -0.02 ± 0.01 | -0.00 ± 0.00 | -1% | -1% |  |  |
|  |  | links | 6/6 | -0.97 ± 0.82 | -0.76 ± 0.38 | -0.02 ± 0.01 | +19% | -3% |  |  |
|  |  | slow-uplinks | 3/3 | +1.61 ± 0.28 | +1.46 ± 0.30 | -0.01 ± 0.01 | -24% |  |  |  |
| [upload-return-deferred](source-selection.md) | Gains | seeds | 4/48 | +0.00 ± 0.00 | +0.00 ± 0.00 | -0.00 ± 0.00 | +3% |  |  |  |
|  |  | links | 6/6 | -0.52 ± 0.67 | -0.31 ± 0.24 | +0.05 ± 0.03 | +19% | -1% |  |  |
|  |  | slow-uplinks | 3/3 | +1.00 ± 0.32 | +0.84 ± 0.33 | +0.03 ± 0.01 | -7% | +1% |  |  |
| [upload-offer-all](source-selection.md) | Gains | seeds | 48/48 | +0.05 ± 0.04 | +0.02 ± 0.03 | -0.01 ± 0.00 | -1% | +7% |  |  |
|  |  | sites | 2/2 | +0.13 ± 0.02 | +0.13 ± 0.02 | +0.01 ± 0.00 | +2% | +51% |  |  |
|  |  | links | 6/6 | -0.53 ± 0.41 | -0.39 ± 0.25 | -0.01 ± 0.02 | +16% |  |  |  |
| upload-last-chunks | Bound | links | 6/6 | -0.50 ± 0.20 | -0.28 ± 0.13 | +0.01 ± 0.02 | +4% | +3% |  |  |
|  |  | holders | 6/6 | -0.14 ± 0.21 | +0.20 ± 0.19 | +0.02 ± 0.03 |  |  |  |  |
|  |  | surrounded-lab | 0/8 |  |  |  |  |  |  |  |
| upload-attempt-doubling | Gains | links | 5/6 | -0.29 ± 0.09 | -0.30 ± 0.10 | +0.03 ± 0.03 | +6% |  |  |  |
|  |  | holders | 6/6 | -0.08 ± 0.18 | +0.09 ± 0.15 | -0.01 ± 0.02 |  |  |  |  |
|  |  | true-size-slow | 2/2 | -1.59 ± 1.43 | -0.76 ± 0.84 | +0.05 ± 0.02 |  | -2% |  |  |
|  |  | overload | 2/2 | +0.28 ± 0.09 | +1.18 ± 0.54 | -0.01 ± 0.00 | -16% | +1% | 138 | 2 |
| upload-attempt-end | Gains | links | 6/6 | +0.04 ± 0.34 | +0.21 ± 0.20 | +0.03 ± 0.04 | +13% | +4% |  |  |
|  |  | holders | 6/6 | +0.50 ± 0.18 | +0.48 ± 0.23 | +0.03 ± 0.02 | +1% | +2% | 1 | 1 |
| [upload-poor-receivers](source-selection.md) | Journal | links | 6/6 | +0.03 ± 0.97 | -0.34 ± 0.29 | -0.02 ± 0.01 | +28% | -3% |  |  |
|  |  | holders | 6/6 | +0.12 ± 0.10 | -0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | slow-uplinks | 3/3 | +1.22 ± 0.74 | +0.84 ± 0.70 | +0.00 ± 0.01 | +1% | -2% |  |  |
| [upload-reassign-unsent](fetch-rule.md) | Gains | seeds | 8/48 | -0.01 ± 0.02 | -0.01 ± 0.02 | -0.00 ± 0.00 | +2% |  |  |  |
|  |  | links | 0/6 |  |  |  |  |  |  |  |
|  |  | short-day | 40/40 | +0.37 ± 0.03 | +0.38 ± 0.03 | +0.01 ± 0.01 | +2% | +7% |  |  |
| [neighbors-rotation](payload-transfer.md) | Gains | seeds | 29/48 | +0.04 ± 0.05 | +0.02 ± 0.02 | -0.00 ± 0.00 |  |  |  |  |
|  |  | holders | 6/6 | +1.74 ± 0.75 | +1.66 ± 0.81 | +0.06 ± 0.03 | +2% | +2% |  |  |
|  |  | surrounded-lab | 8/8 | +1.11 ± 0.07 | +1.01 ± 0.04 | -0.02 ± 0.01 | +3% |  | 16 | 8 |
| neighbors-prefer-holder | Open | holders | 0/6 |  |  |  |  |  |  |  |
|  |  | drawn | 3/3 | -0.03 ± 0.26 | +0.25 ± 0.17 | -0.00 ± 0.01 | -8% |  |  |  |
|  |  | surrounded-lab | 0/8 |  |  |  |  |  |  |  |
| neighbors-read-back | Gains | seeds | 29/48 | +0.06 ± 0.05 | +0.04 ± 0.02 | -0.00 ± 0.00 | +2% |  |  |  |
|  |  | holders | 6/6 | -0.08 ± 0.33 | +0.21 ± 0.31 | +0.01 ± 0.03 | +1% | +1% |  |  |
|  |  | surrounded-lab | 8/8 | +1.02 ± 0.25 | +0.59 ± 0.14 | -0.01 ± 0.01 | +2% | +3% | 6 | 6 |
| neighbors-audit-stripe | Open | drawn | 3/3 | -0.22 ± 0.19 | -0.01 ± 0.10 | +0.02 ± 0.02 | -11% | -5% |  |  |
|  |  | true-size-150 | 1/1 | +0.01 | +0.04 | +0.00 | -1% | +1% |  |  |
| [neighbors-small-mesh](payload-transfer.md) | Gains | sites | 2/2 | -0.01 ± 0.01 | -0.01 ± 0.01 | +0.00 ± 0.00 |  | +6% |  |  |
|  |  | slow-cpu | 2/2 | +0.06 ± 0.01 | +0.07 ± 0.02 | +0.04 ± 0.02 | +1% | +5% |  |  |
| [holders-lagging](fetch-rule.md) | Gains | links | 6/6 | -1.82 ± 1.06 | -1.36 ± 0.70 | +0.01 ± 0.02 | +29% | +5% |  |  |
|  |  | holders | 6/6 | +2.59 ± 0.78 | +2.95 ± 0.68 | +0.02 ± 0.02 | +7% | +10% |  |  |
|  |  | drawn | 3/3 | -0.85 ± 0.92 | -0.75 ± 0.80 | +0.01 ± 0.00 | +1% | +2% |  |  |
| [holders-stopped](load-by-capacity.md) | Journal | links | 0/6 |  |  |  |  |  |  |  |
|  |  | holders | 0/6 |  |  |  |  |  |  |  |
|  |  | drawn | 0/3 |  |  |  |  |  |  |  |
| [holders-busy](load-by-capacity.md) | Journal | links | 6/6 | -0.00 ± 0.57 | +0.47 ± 0.40 | +0.03 ± 0.02 | +10% | +8% |  |  |
|  |  | holders | 6/6 | +0.85 ± 0.80 | +1.04 ± 0.69 | +0.01 ± 0.01 | +4% | +3% |  |  |
| [holders-urgent](load-by-capacity.md) | Gains | seeds | 0/48 |  |  |  |  |  |  |  |
|  |  | links | 2/6 | -0.08 ± 0.07 | +0.12 ± 0.08 | +0.02 ± 0.01 | +11% |  |  |  |
|  |  | holders | 4/6 | +0.29 ± 0.12 | +0.34 ± 0.19 | +0.02 ± 0.01 |  |  |  |  |
| [holders-refusals](load-by-capacity.md) | Gains | seeds | 6/48 | +0.06 ± 0.04 | +0.05 ± 0.04 | -0.00 ± 0.00 |  |  |  |  |
|  |  | links | 0/6 |  |  |  |  |  |  |  |
|  |  | drawn | 3/3 | -0.14 ± 0.22 | +0.09 ± 0.10 | +0.00 ± 0.01 | +2% | +1% |  |  |
|  |  | true-size-150 | 1/1 | +0.67 | +0.60 | +0.00 | +2% | +1% |  |  |
| [holders-deferred-audit-stripe](load-by-capacity.md) | Gains | drawn | 2/3 | -0.25 ± 0.27 | -0.07 ± 0.14 | -0.01 ± 0.01 | -6% | -1% |  |  |
|  |  | true-size-150 | 1/1 | +0.33 | +0.44 | +0.01 | +7% | +8% |  |  |
| [holders-mostly-stored](overlapped-tail.md) | Journal | links | 4/6 | -0.13 ± 0.14 | -0.26 ± 0.17 | +0.00 ± 0.01 | +10% | +1% |  |  |
|  |  | holders | 3/6 | +1.29 ± 1.09 | +0.13 ± 0.09 | +0.01 ± 0.01 | +1% |  |  |  |
|  |  | drawn | 3/3 | -0.33 ± 0.13 | -0.04 ± 0.03 | +0.00 ± 0.01 | -7% | -6% |  |  |
| [holders-pause-after-cut](fetch-rule.md) | Journal | links | 3/6 | -0.00 ± 0.22 | -0.03 ± 0.06 | +0.00 ± 0.01 | +14% | +1% |  |  |
|  |  | holders | 3/6 | +0.01 ± 0.06 | -0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | true-size-150 | 0/1 |  |  |  |  |  |  |  |
| [delivery-untried-offer](giving-up.md) | Journal | seeds | 0/48 |  |  |  |  |  |  |  |
|  |  | holders | 0/6 |  |  |  |  |  |  |  |
|  |  | labs | 0/6 |  |  |  |  |  |  |  |
|  |  | slow-uplinks | 0/3 |  |  |  |  |  |  |  |
| [delivery-extra-time](giving-up.md) | Journal | seeds | 1/48 |  |  |  |  |  |  |  |
|  |  | holders | 0/6 |  |  |  |  |  |  |  |
|  |  | labs | 1/6 | -0.15 ± 0.15 | -0.14 ± 0.14 | -0.01 ± 0.01 |  |  |  |  |
|  |  | slow-uplinks | 0/3 |  |  |  |  |  |  |  |
| [delivery-busy-holders](fetch-rule.md) | Journal | seeds | 1/48 | +0.00 ± 0.00 | -0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | holders | 0/6 |  |  |  |  |  |  |  |
|  |  | labs | 1/6 | -0.14 ± 0.14 | -0.18 ± 0.18 | +0.01 ± 0.01 |  |  |  |  |
|  |  | slow-uplinks | 0/3 |  |  |  |  |  |  |  |
| [delivery-observe-upload](giving-up.md) | Journal | seeds | 3/48 | +0.00 ± 0.00 | +0.00 ± 0.00 | -0.00 ± 0.00 |  |  |  |  |
|  |  | labs | 3/6 | -0.14 ± 0.19 | -0.16 ± 0.18 | -0.02 ± 0.01 |  |  |  |  |
|  |  | slow-uplinks | 3/3 | +0.10 ± 0.09 | +0.03 ± 0.07 | -0.01 ± 0.01 | +4% |  |  |  |
| [delivery-flush-verdicts](fetch-rule.md) | Journal | seeds | 20/48 | +0.07 ± 0.05 | +0.06 ± 0.03 | +0.01 ± 0.00 | -1% |  |  |  |
|  |  | links | 6/6 | +0.07 ± 0.09 | +0.08 ± 0.08 | +0.04 ± 0.03 | +7% | +1% |  |  |
| [advice-measured-transfer](publish-advice.md) | Open | seeds | 1/48 | -0.80 ± 0.80 | +0.00 ± 0.00 | -0.00 ± 0.00 | -1% |  |  |  |
|  |  | links | 2/6 | -1.38 ± 0.92 | -1.56 ± 1.07 | -0.00 ± 0.00 | +3% | -2% |  |  |
|  |  | overload | 0/2 |  |  |  |  |  | 135 | 2 |
| joint-control |  | large-bombs | 108/108 |  | +0.30 ± 0.19 | +0.29 ± 0.19 | -1% |  |  |  |
|  |  | large-forks | 2/2 |  |  | +0.01 ± 0.01 | +1% |  |  |  |
|  |  | large-votes | 2/2 |  | -0.34 ± 0.04 | -0.26 ± 0.01 | +2% |  |  |  |
|  |  | large-frozen | 3/3 | +0.06 ± 0.06 | +0.07 ± 0.07 | +0.06 ± 0.06 | +5% |  |  |  |
| joint-data |  | true-size | 5/5 | +3.04 ± 1.81 | +2.80 ± 1.93 | +0.00 ± 0.03 | -1% | +3% |  | 1 |
|  |  | true-size-150 | 1/1 | +0.07 | -0.04 | +0.00 | -1% |  |  |  |

