# Measurements of release 0.4.0

These figures are of release 0.4.0 or of earlier code. [Performance](../docs/performance.md) defines the terms, and has the current ones.

## Real processes on one machine

```sh
jinhollow localnet --scenario scenarios/scale/150-one-machine.toml --scale 16 --setting round_period=76s
jinhollow localnet --scenario scenarios/sync/ordinary-day.toml --rounds 1 --scale 32 --setting round_period=78s
```

The machine had 32 AMD EPYC cores and tmpfs, with `GOMAXPROCS=2`. Each figure is one seed. The second command reports that the adversaries of later rounds never acted.

| Scenario | Full nodes; labs | Sync time, seconds | Simulated at the same scale |
|---|---|---|---|
| `scale/150-one-machine`: a quarter of the labs and rates | 150; 150 | 25.7, 26.6, 26.5 | 26.4 |
| `sync/ordinary-day` | 45; 600 | 30.0, 30.7, 29.7 | 30.0 |

## Simulated

Cells give the median and the range over the seeds.

| Scenario | Full nodes | Seeds | Sync time, seconds | Received |
|---|---|---|---|---|
| `scale/150-no-faults` | 150 | 1 | 16.8 | 2.0 GB |
| `scale/150-wrong-results`: f nodes attest wrong results | 150 | 1 | 42.9 | 5.0 GB |
| `sync/ordinary-day` with `update_bits = 2`; with 1 | 45 | 3 | 20.1; 12.4 | 2.4; 1.3 GB |
| `transfer/no-faults`: all labs publish at once | 45 | 1 | 30.6 | 3.2 GB |
| `transfer/spread`: they publish over 60 s | 45 | 1 | 6.4 | 3.2 GB |
| `transfer/freeze-after-keys`: 14 of them freeze once the keys are out | 45 | 3 | 29.6 (29.4 to 29.9) | 4.9 GB |
| `transfer/drip`: a third of the labs upload slowly | 45 | 3 | 27.6 (27.3 to 28.1) | 2.8 GB |
| `links/400m-10-gbit`: ten times the parameters and the rates | 45 | 1 | 37.7 | 36 GB |

### Mixed links with declared capacities

The full nodes of `scenarios/mixed` have links from 50 Mbit/s to 10 Gbit/s. Cells give `publish_to_model_seconds` over the rounds or seeds that ran. All timely updates were accepted.

| Full nodes | Median 1,000 Mbit/s; labs publish just before the deadline | Median 500 Mbit/s; as advised |
|---|---|---|
| 10 | 41.5 to 43.4 | 74.1 to 78.2 |
| 45 | 31.9 to 32.2 | 52.0 to 53.8 |
| 150, on the fixed ring | 30.6 | 52.1 to 55.5 |
| 600 | 19.9 | Not measured |

In `mixed/45-freeze`, 14 full nodes freeze at the closing. All updates count, and the sync time is 52 s.

### Uneven links

Each seed draws other links. No lab declares a capacity in `mixed`, and all labs publish as advised. The first advice precedes any measurement, and is up to a minute early.

| Scenario in `scenarios/links` | Full nodes | Seeds | Accepted in round 1 | In later rounds | Sync time of later rounds, seconds |
|---|---|---|---|---|---|
| `slow-uplinks`: f nodes have 20 to 200 Mbit/s up | 4; 10; 19; 45 | 2; 2; 2; 1 | All | All | 86; 56 to 61; 55; 44 |
| `mixed`: a median of 1,000 Mbit/s | 10 | 2 | All | All | 50 to 115 |
| The same | 45 | 2 | All | All | 40 to 57 |
| `mixed-500` | 45 | 2 | All | 2,399 of 2,400 | 81 to 96 |
| `slower-than-declared`: 400 of 1,000 Mbit/s | 4 | 1 | All | All | 102 to 113 |
| `slow-lab`: one lab has 5 Mbit/s | 4 | 20 | All | All | 5.3 |

The journal has measurements with [kernel TCP and packet loss](lossy-paths.md#separate-hosts), [large models](large-models.md) and
[adversaries at 600 full nodes](ordinary-day.md). Those of [release 0.3.0](measurements-0.3.0.md) include the kernels, the audit, runs of 2,000 rounds and true-size runs on separate machines,
which have not been repeated.

### Every adversary

With 45 full nodes and 600 labs the sync time without adversaries is 28.7 s. No case loses an honest update. These are one seed of one round:

| Adversaries | Added sync time | Longest time from the deadline to the decision |
|---|---|---|
| One lab | Up to 1.1 s (`withhold_piece`) | 27.2 s |
| One full node | Up to 2.3 s; `wrong_model` 2.8 s | 28.6 s |
| A third of the labs | Up to 14.4 s (`drip`) | 40.4 s |
| f full nodes | Up to 21.8 s (`early_cut`) | 48.9 s (`fork_bomb`) |
| Mixes | Up to 21.9 s | 39.6 s |

The last three rows and the last column precede the present rules for slow uploads and early cuts. Of those cases, `drip` now holds its first round for the grace period, and f `early_cut` nodes add 13.0 s.

With 600 full nodes, about half of the cases with f nodes or a third of the labs have a result, and none of those loses an update. One `withhold_piece` lab adds about 3 s there.
On 150 real processes that share 8 cores, 27 of the 29 kinds have passed, and two have no valid run. **`fork_bomb`, `event_flood`, `repeat_messages` and `frame` passed only on faster cores, [with little margin](bugs/bug-floods-on-saturated-cores.md).**
The labs publish 12 s before the deadline there, because with the simulated times even the round without adversaries lost 12 of 150 updates. [The journal](every-adversary.md) has both tables.

### Fault plan seeds

| Full nodes | Seeds | Finished | Violations | Longest time to the decision from the deadline | From the first cut |
|---|---|---|---|---|---|
| 4 to 31 | 1 to 100,000 | All | 0 | 45.3 s | 7.6 s |
| 271 | 1 to 200 | 190 | 0 | 18.2 s | 9.5 s |
| 600 | 1 to 30 | 26 | 0 | 17.1 s | 6.8 s |

The 14 unfinished seeds were stopped, and include two of the fork bombs that are the most expensive to simulate, 66 and 157.

Of the scenario seeds 1 to 1,200, and the 517 loaded ones up to 8,000, only seed 281 failed, on slightly earlier code: a lab with 5 Mbit/s, 1% loss and CUBIC returned from a partition after its advised time,
and lost that update. It now passes, without a fix that was aimed at it.
All 200 fault plans at 271 full nodes and all 30 at 600 have passed on earlier code, whose
longest vote took 8.0 s. [The journal](fork-floods.md#the-seeds-without-a-verdict) has its four most expensive seeds.

## PyTorch client

The model is the example's byte-level GPT, trained on the source of Python's standard library through real node
processes. Losses are on held-out text, in nats per byte. All figures are from CPUs (AMD EPYC); the client has not been
measured on a GPU.

```sh
source python/environment.sh
python python/benchmarks/measure_training.py MODE --seed SEED
```

**Same steps per lab.** 121,000 parameters, 8 labs, 30 rounds of 50 steps. Seed 0 chose the learning rate and is not shown.

| MODE | Seed 1 | Seed 2 | Seed 3 | Against `diloco` |
|---|---|---|---|---|
| `alone`: one lab on its shard | 2.112 | 2.078 | 2.131 | +16.9 to +19.9% |
| `alone-all-data`: one lab on the whole text | 2.027 | 2.004 | 2.024 | +12.8 to +15.1% |
| `diloco`: uncompressed, in one process | 1.762 | 1.777 | 1.788 | |
| `blocking`, the default with a step count | 1.766 | 1.771 | 1.791 | -0.3 to +0.2% |
| `overlap` | 1.796 | 1.792 | 1.814 | +0.9 to +1.9% |

**Same time.** `overlap` took 19% more steps than `blocking` and ended 0.03 to 0.10 nats lower, with an outer rate of 0.7 and a
momentum of 0.9 (`journal/overlap.md`). That has not been repeated with the default outer step.
