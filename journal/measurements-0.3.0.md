# Measurements of release 0.3.0

These figures are of 0.3.0 and earlier commits; `docs/performance.md` has those of the present code. Here `sync_seconds` starts at the deadline if a lab was missing, which
is about 0.3 s after the last publish at 150 and 600 full nodes, and 3.7 s after it on the ordinary day at 45. The simulator charged no CPU time for the event loop.

## Synchronization

**Sync time** runs from the last timely publish until a lab holds the certified table and the next model. Figures are the 99th
percentile of honest nodes, one per round, and bytes are those of the busiest node. Unless a row says otherwise, the run accepted every timely
honest update and violated no promise. The journal names the commit of each run. The real runs on several hosts in this section precede
the present gossip encoding, rate measurement and aggregate.

```sh
jinhollow localnet --scenario scenarios/scale/150-ordinary-day.toml --hosts ... --light-hosts ... --host-index $INDEX --record record-$INDEX.jsonl
jinhollow localnet-merge record-*.jsonl --report report.json
```

**True size** is 600 labs and 40M parameters: updates of 15.6 MB, and 9.4 GB per round. Full nodes have 1 Gbit/s, and light nodes 100 Mbit/s.

### 150 and 600 full nodes

The scenarios of `scenarios/scale` have 600 labs, drawn holders with 50 security bits, and publishes within 3 s just before the deadline. The real
runs are **scaled**: updates and links are 1/16 of the true size, which keeps the transfer time and shrinks the CPU time. They used 75 VMs of 8 AMD EPYC cores
at three sites with real round trips of 100, 175 and 250 ms, emulated link rates, ext4 and `GOMAXPROCS=2`. The VMs' speeds differ by up to a factor of 2.
The networks shared the VMs, with round periods lengthened so that their deadlines did not coincide, apart from two pairs with 150 full nodes.
The simulator ran at true size, with no CPU time for signatures. Times are in seconds, one per run, and bytes are multiplied by 16.

| 600 full nodes | Real, scaled | Received | Simulated |
|---|---|---|---|
| `ordinary-day`: 5% of the labs offline, 5% at 400 Mbit/s, nine cheaters | 15.7, 16.1, 17.0 | 1.5 GB | 12.0 |
| `no-faults` | 8.6, 8.9, 9.3 | 1.1 to 1.2 GB | 8.4 |
| `cheating-labs`: a third withhold keys, drip or are borderline | 9.3 | 1.0 GB | 8.8 |
| `freeze`: 30% freeze at peak traffic | 18.1 | 2.1 GB | 17.5 |
| `censor`: f full nodes censor | 23.6 | 2.4 GB | 20.1 |
| `wrong-results`: f full nodes attest wrong results | 28.0 | 3.3 GB | 27.9 |

| 150 full nodes; times on full / light nodes | Real, scaled | Received | Simulated |
|---|---|---|---|
| `ordinary-day`, real at **true size** | 34.2 / 36.7 | 3.9 GB | 25.3 / 25.7 |
| `ordinary-day`, scaled, on one machine of 32 cores with tmpfs and `GOMAXPROCS=1` | 31.1 / 31.7 | 3.6 GB | |
| `no-faults` | 18.3 / 19.9 | 2.3 GB | 18.2 / 18.9 |
| `cheating-labs` | 17.1 / 18.2 | 2.1 GB | 18.9 / 19.6 |
| `freeze` | 36.7 / 38.2 | 4.6 GB | 36.0 / 36.6 |
| `censor` | 41.1 / 42.2 | 5.0 GB | 39.2 / 40.7 |
| `wrong-results` | 47.0 / 48.5 | 5.7 GB | 44.5 / 45.8 |

The true-size run was its nodes' first round with updates. It had two full nodes per VM, and 30 light nodes on each of 15 further VMs. There 21 labs
finished their publish only after the deadline, and lost the round. Its second figure is over all labs. The naive implementation recomputed its model
hash from all 540 accepted updates (`TestRecomputeReportedModels`).

The busiest of 600 nodes must receive six of 64 stripes, which takes 7.0 s from the first publish. Without faults, a scaled round costs a node
5.4 to 5.9 CPU-seconds and 5.0 to 5.3 MB of control traffic (medians).

### 45 full nodes

600 labs at true size, at three sites with round trips of 100 to 250 ms. Each full node has a 4-core VM and an emulated link of 1 Gbit/s. The 555 light
nodes have 100 Mbit/s and share 14 VMs at five nodes per core, which delays their model. Times are in seconds. Each real figure is one round. The simulator's
figure is the median and the maximum of 100 seeds, or one seed. The scenarios are in `scenarios/transfer`; some ran as consecutive rounds of one network.
With **real shaping**, the network delays the packets and caps each full node's VM, of 8 cores, at 1 Gbit/s.

| Scenario | Decision | Model, full nodes | Model, light nodes | Received | Simulator, full nodes |
|---|---|---|---|---|---|
| `no-faults`: all labs publish at once | 28.4 | 30.5 | 36.3 | 3.4 GB | 30.5 |
| The same in a network's first round | 31.6 | 34.7 | 38.8 | | |
| `spread`: the labs publish over 60 s | 4.3 | 6.1 | 11.5 | 3.3 GB | 5.0 |
| `../sync/ordinary-day`, two rounds, with real shaping | 29.7, 29.6 | 30.2, 30.7 | 35.8, 35.6 | 4.1 GB | 28.7, 31.0 (round 1) |
| A third of the labs `withhold`, `drip` or `withhold-key`, mixed | 22.7 | 23.9 | 29.8 | 2.5 GB | 24.6 |
| `borderline`: a third of the labs split the auditors | see below | | | | 30.1, 30.8 |
| `freeze`: 30% of the full nodes freeze at peak traffic | 44.0 | 48.8 | 51.5 | 5.4 GB | 45.0, 49.7 |
| The same with real shaping | 42.3 | 43.4 | 48.2 | 5.4 GB | |
| `cut-off`: they lose their links instead | see below | | | | 44.7, 49.8 |
| `../sync/censor`: f adjacent holders censor every honest lab | 58.1 | 64.5 | 67.6 | 6.1 GB | 54.3 |

In the following rows, f adjacent holders are faulty and the links are 10% slower than `link_mbit`.

| Scenario | Decision | Model, full nodes | Model, light nodes | Received | Simulator, full nodes |
|---|---|---|---|---|---|
| `censor` | see below | | | | 61.0, 62.0 |
| `censor-half` | 56.0 | 61.4 | 64.7 | 6.5 GB | 60.7, 62.6 |
| `slow-serve` | 65.6 | 71.9 | 74.2 | 6.6 GB | 70.5, 73.3 |
| `fetch-only` | 60.2 | 72.5 | 76.1 | 6.7 GB | 62.1, 64.7 |
| `wrong-results` | 32.9 | 72.1 | 76.1 | 7.8 GB | 73.6, 76.0 |

The labs publish 9.4 GB, and a third of that takes 25 s on these links. A round without faults costs a full node 34 CPU-seconds.

The remaining rows ran as real processes at 1/16 of the true size, on 10 to 12 cores of one machine with tmpfs and `GOMAXPROCS=1`. Bytes are multiplied by 16.

| Scenario | Decision | Model, full nodes | Model, light nodes | Received |
|---|---|---|---|---|
| `borderline` | 30.0 | 32.6 | 32.7 | 3.3 GB |
| `cut-off` | 45.1 | 48.7 | 49.8 | 5.3 GB |
| `censor` | 59.2 | 65.0 | 66.3 | 6.4 GB |
| `overload`, 8 rounds | 48 to 53 | 70 to 83 | 74 to 89 | 1.0 to 1.2 GB |

In `overload` the links carry a third of what the grace period needs. Each round accepted 125 to 134 of the 600 updates, and every lab had its turn.
That is too few to [move the model](../docs/training.md#what-a-round-does).

## Agreement

**Finality** runs from the first honest cut until a node holds the decision certificate. The scenarios of `scenarios/wide-area` have 600 full nodes on
uneven links, skewed publish times and updates of 1/64 of the true size. They ran on the same three sites. Figures are the 99th percentile, one per round.

| Scenario | Cores | Finality, seconds |
|---|---|---|
| `600` | 600 | 1.1, 1.3, 1.6, 2.1 |
| `1000-labs` | 600 | 1.4, 1.4 |
| `equivocation`: 199 full nodes in the second round, all excluded | 240 | 6.7, 6.2, 4.7 |
| `forced-rate`: three events per second from every node | 600 | 2.1 |
| The same, with `--seed 924 --rounds 1` | 240 | 14.4 |
| `../agreement/600-fork-bomb`, at two sites, in the attacked round | 120 | 8.0 |
| `../agreement/600-event-flood`, likewise | 120 | 6.8 |

`forced-rate` costs each node 42 to 47 CPU-seconds per round. Every row accepted all honest updates.

**Power loss.** In one run of `600`, all 75 VMs lost power and their unsynced writes between the cuts and the decision. All 600 updates were
accepted, and every node held the model 8.1 s after the restart.

**Lost disks.** In `scenarios/operations/mass-recovery.toml`, 180 of 600 full nodes lose their disks at once. On 240 cores they were current after 4.4 s.

## Kernels

Measured at true size, 40M parameters, on one core of an AMD EPYC (Zen 5) whose other cores were busy. AVX2 figures are the median
of three runs, with the range in brackets. Portable ones are from one run. A node aggregates, steps and hashes on all cores.

```sh
go test ./internal/model -run '^$' -bench . -benchtime 3x -cpu 1    # GODEBUG=cpu.avx2=off selects the portable code
```

| Work per round | AVX2 | Portable Go |
|---|---|---|
| Aggregate a third of 600 updates: read 3.1 GB from the page cache, clip, sum, encode | 2.9 s (2.6-3.1), half of it reading | 7.2 s |
| The same for 16 updates | 79 ms (74-111) | 894 ms |
| Encode a 160 MB safetensors body | 69 ms (64-91) | 243 ms |
| Exact norm of one whole update | 0.7 ms (0.6-1.4) | 4.6 ms |
| Outer step | 26 ms (22-42) | 344 ms |
| Model hash: SHA-256 of 320 MB | 254 ms (226-297) | the same |

An update has 15.6 MB, the aggregate 20.6 MB and the model state 320 MB. Aggregation adds at most 8 MB per core. Other
architectures, such as arm64, run the portable code and compute the same bytes. [Training](../docs/training.md) has the cost in loss.

## Long runs and joining

```sh
GOMAXPROCS=2 jinhollow localnet --scenario scenarios/operations/drawn-holders.toml --report report.json    # about 40 minutes
```

A run has 2,032 rounds, 19 or 20 full nodes among 23 or 24 labs, and 10,000 parameters, on one VM with 8 cores of an AMD EPYC. All 2,000 rounds
after the warm-up draw their holders. At this size that takes **`holder_security_bits = 3`** instead of the default 50, and no full node is Byzantine.
The roster changes every 100 rounds, and there are 123 restarts, crashes, power losses and lost disks.

In three runs, with the seeds 71, 71 and 72, no promise was violated and no lab was banned. All 130,155 timely honest updates were accepted. All 14,382
exact replays, which were 1, 300 or 1,000 rounds old, were rejected. The first 214 models of each run were recomputed. The ranges cover the runs.

| Median per full node, rounds | 33-232 | 633-832 | 1,233-1,432 | 1,833-2,032 |
|---|---|---|---|---|
| Sync time, p99 of all nodes | 0.61-0.84 s | 0.62-0.86 s | 0.59-0.83 s | 0.60-0.81 s |
| CPU per round | 0.12-0.19 s | 0.18-0.25 s | 0.16-0.25 s | 0.19-0.26 s |
| RSS | 39.3-39.6 MB | 43.2-43.3 MB | 44.0-44.5 MB | 44.9-45.8 MB |
| Goroutines | 109-111 | 111 | 110-111 | 110-111 |

In `scenarios/operations/slow-join.toml`, a lab with an empty disk returns over a link on which a checkpoint takes three rounds. It is current after
13 s, in the seventh round.

## Audit

One full node's whole audit of a round of 600 updates, with 256 rounds of history, on one core of a loaded AMD EPYC with AVX-512. Pieces are in the
cache, as they are after decryption. Each figure is the median of three runs, with the range in brackets. Only the flush follows the last piece, and it uses all cores.

```sh
go test ./internal/audit -run '^$' -bench Round600 -benchtime 5x -cpu 1
```

| Model | Stripes held | CPU per round | Of which the flush |
|---|---|---|---|
| 40M parameters, fixed ring | 10 of 30 | 0.51 s (0.50-0.54) | 35 ms |
| 40M parameters, drawn holders | 6 of 64 | 0.44 s (0.42-0.44) | 43 ms |
| 10,000 parameters | 1 of 1 | 0.19 s (0.18-0.19) | 12 ms |

The [threat model](../docs/threat-model.md) has the detection rates.
