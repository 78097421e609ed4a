# Measurements of 0.2.0

These are the figures of release 0.2.0, with the targets of that time. The commands and scenario files are those of its commit, 64d0f80.
[Performance](../docs/performance.md) has the current figures.

## Synchronization

**Sync time** runs from the last timely publish until a lab holds the certified table and the next model. Figures are the 99th
percentile of honest nodes, one per round, and bytes are those of the busiest node. Unless a row says otherwise, the run accepted every timely
honest update and violated no promise.

**True size** is 600 labs and 40M parameters: updates of 15.6 MB, and 9.4 GB published per round. The 45 full nodes have 1 Gbit/s and one
VM each (6 cores of an AMD EPYC, ext4 on a virtual disk). The light nodes have 100 Mbit/s and share VMs, 3 per core. Round trips are 100 ms.
`localnet` emulates the links around real sockets, and the trainer is synthetic. The VMs' speeds differ by up to a factor of 2.

```sh
jinhollow localnet --scenario scenarios/sync/at-once.toml --hosts ... --light-hosts ... --host-index $INDEX --record record-$INDEX.jsonl
jinhollow localnet-merge record-*.jsonl --report report.json
```

### True size, no faults

These runs, those with 600 full nodes and the comparison with v0.1.0 precede the last change to takeover, the adoption of stripes.
Round 1 is left out of `at-once`: the hosts start up to 40 s apart, so its publishes are not simultaneous.

| Scenario | Full nodes | Light nodes | Target | Roofline |
|---|---|---|---|---|
| `at-once`, 2 runs of 3 rounds | 26.9 to 27.4 s | 33.4 to 35.7 s | 38 s, and 9 s more | 25.0 s, and 4.0 s more |
| `at-once` with the hosts' own traffic shaping instead of emulated links, 2 rounds | 32.2, 35.2 s | 38.0, 38.1 s | | |
| `spread` over 60 s, 3 rounds | 4.1, 4.8, 5.7 s | 10.4, 11.3, 12.3 s | 8 s and 15 s | 1.3 s, and 4.0 s more |

In `at-once` the first publish precedes the last by 0.8 s. The transfer ends at 24.9 s and the decision is certified at 25.3 s.
Aggregation, attestations, results and the model certificate take 1.6 s more. In one round, 7 light nodes were still downloading at
35 s, when the full nodes exited, and are not in its figure.

| Per round | Measured | Target |
|---|---|---|
| A full node receives | 3.16 GB: 33.2% of the published bytes, and one aggregate | 42%, and one aggregate |
| A light node receives, sends | 42.1 MB, 15.7 MB | 50 MB, 35 MB |
| Peak RSS of a full node | 0.91 to 0.97 GB | 2 GB |
| CPU of a full node in `at-once`, median and slowest VM | 31 to 33 s and 39 to 41 s; 29 and 38 to 39 s without link emulation | 25 s: **missed** |
| The same in `spread` | 42 to 43 s and 54 to 55 s | 25 s: **missed** |

The CPU time has no dominant part. Of about 30 s, system calls for files and sockets take 10, TLS 3.5, SHA-256 3, the scheduler 3 and the
aggregate and audit kernels 3. A node's first round takes about 20 s more, because it creates the chunk file.

### True size, with faults

In the first four rows all labs publish 30 s before the deadline. Each is one run of one round. The Byzantine nodes are the first f of stripe 0's
order, which is the worst placement, and those runs used 4-core VMs.

| Scenario | Honest updates accepted | Decision | Model on full, light nodes | Received | Target |
|---|---|---|---|---|---|
| `freeze`: 14 of 45 full nodes | 586 of 586 | 50.9 s after publishing | 53.5 s, at most 64.5 s | 4.9 GB | 80 s |
| `censor` | **561 of 586: the run fails** | 46.1 s after the deadline | 78.4 s at p99 of all nodes | 7.2 GB | 60 s, none lost: **missed** |
| `censor --seed 21` | 586 of 586 | 45.7 s after the deadline | 78.3 s, 87.1 s | 6.7 GB | 60 s |
| `slow-serve` | 586 of 586 | 45.7 s after the deadline | 77.2 s, 87.1 s | 6.4 GB | 60 s |
| `wrong-results` | 586 of 586 | 1.9 s after the deadline | 68.4 s, 77.6 s | 6.3 GB | 60 s |
| `withhold-and-poison`, 9 labs, 2 rounds | 591 of 591 | | 41.9 and 43.3 s, 49.3 and 50.8 s | 3.15 GB in both | 15 s more than `at-once`: 14.9 s, and **16.3 s** |

`censor` and `slow-serve` end with the grace period, because the Byzantine nodes' own updates stay unresolved. Under `censor`
the remaining holders must fetch two-thirds of the bytes, 50 s at 1 Gbit/s, within the 75 s until the grace period ends, so the result is
marginal. A lost update costs its lab that round, and breaks no promise. In the
Byzantine runs 1, 2 and 28 light nodes were still downloading when the full nodes exited, so those light-node figures are lower bounds.

### True size, uneven

`uneven` has three sites 100, 175 and 250 ms apart, uplinks of 20, 50 and 100 Mbit/s, two full nodes at 500 Mbit/s, and skewed publish times.

| Two runs, the second on the current code | Full nodes | Light nodes | Received | CPU, median |
|---|---|---|---|---|
| Round 1, hosts still starting | 11.2, 7.2 s | 18.6, 15.1 s | 3.78 GB | 71, 50 s |
| Round 2 | 6.8, 6.7 s | 14.3, 15.0 s | 3.78 GB | 45, 44 s |
| Round 3: a full node freezes at peak traffic | 9.2, 9.3 s | 16.5, 19.7 s | 3.78 GB | 44, 44 s |
| A third run: in round 2 a full node's VM is cut off and loses power at peak traffic | 6.8 s | 14.1 s | 3.78 GB | 44 s |

The roofline is 6.3 s for a lab that uploads at 20 Mbit/s, if it is among the last to publish, and 4.0 s more for the light nodes. Other
holders adopt the two slow nodes' stripes, so the busiest node receives 40% of the published bytes. The failed node is not in its round's figures.

### Flood, stripes and sampling

These runs are scaled: updates and links shrink by the same factor, so the rooflines are those of the true size.

| 600 full nodes, all at once, factor 16, on 462 cores | Sync, 2 rounds | Received | Roofline | Target |
|---|---|---|---|---|
| Stripes | 30.1, 30.4 s | 199 MB: 34.0% | 25.0 s | |
| `holder_sampling` | 8.1, 8.2 s | 41.8 MB: 7.1% | 5.0 s | 10 s and 8% |
| Flood | not measured | 572 MB, with 582 labs | 75 s | |

Control traffic was 1.3 to 2.2 MB per node. In the flood run two hosts started late, so its rounds waited for the deadline.

`one-machine` has 120 labs, 30 full nodes at 50 Mbit/s and updates of 3.9 MB. It ran on one 8-core VM, alternately with v0.1.0:

| Three runs each | Full nodes | Light nodes | Received |
|---|---|---|---|
| Stripes | 27.4, 27.4, 27.6 s | 33.9, 34.0, 33.5 s | 163 MB |
| v0.1.0, a flood | 69.8, 75.1, 74.4 s | 75.2, 81.7, 80.3 s | 469 MB |
| `--setting stripes=1`, run afterwards | 70.9, 75.3, 74.4 s | 77.2, 81.5, 80.7 s | 466 MB |

Stripes are 2.7 times as fast as v0.1.0 on full nodes and 2.4 times on light nodes, by the medians; the target is 2.2. The least favourable pair gives 2.5 and 2.2.
In these long floods a light node sent its update up to four times, because queued nodes report shortages.

## Agreement

These runs use real processes and a model of 10,000 parameters, so that metadata dominates. Every lab is a full node and
publishes about 3 s into the round (log-normal, at most 10 s). Figures are per node and round, at the 99th percentile of honest
nodes; a range covers all rounds of all runs. No run violated a promise, and all accepted every timely honest update.

```sh
jinhollow localnet --scenario scenarios/agreement/600.toml --rounds 2 --directory /dev/shm/run --report report.json
```

**One machine:** 32 virtual cores of an AMD EPYC, node data on tmpfs, `GOMAXPROCS` 1. From 600 nodes on the machine is saturated,
so finality measures CPU time multiplied by nodes per core. On 320 cores the finality of 600 nodes is 1.1 to 1.2 s.

| 600 full nodes, no faults | Now (6 runs) | v0.1.0 (3 runs) | Target | Roofline |
|---|---|---|---|---|
| Control traffic | 1.26 to 1.35 MB | 1.76 to 2.16 MB | 2.5 MB | 1.0 MB |
| Control CPU, mean by profile | 0.39 and 0.45 s | 0.52 s | 0.4 s | 0.18 s |
| CPU of the whole process | 0.67 to 0.77 s | 0.81 to 1.28 s | 0.8 s | |
| Peak RSS | 57 MB | 53 to 54 MB | 80 MB | |
| Most neighbours | 18 | 19 | 64 | |
| Finality | 4.2 to 5.3 s, median 5.0 | 5.2 to 7.9 s, median 5.6 | 5 s | about 2 s |

The six runs are three each of commits 1c0bb1a and d9efd19. The later three, on a busier host, narrowly miss two targets: finality
was 4.8 to 5.2 s, over 5 s in five of six rounds, and control CPU 0.45 s. Control CPU counts consensus,
gossip, the WAL, certificates and all transport work including start-up, but not the garbage collector or scheduler (0.05 s).
The roofline is each event and note once, the core's measured 0.16 s and one check per note; two thirds of that follow the first cut.
CometBFT 0.40 needs 1.78 s and 9.1 MB per node to commit one header from each of 600 nodes, with no disk or payloads.

| Scenario, one run each | Now | v0.1.0 | Target |
|---|---|---|---|
| `1000`: CPU; control traffic | 1.14 to 1.18 s (1.5x that at 600); 2.7 MB (2.1x) | 2.1 to 2.3 s; 5.9 to 6.4 MB | 2x; 2.8x |
| `1000`: finality; peak RSS | 18.7 to 19.5 s; 79 MB | 30.0 to 32.4 s; 81 MB | finishes |
| `600-pause`, 30% frozen: finality; time until all 180 are current | 7.4 s; 3.7 s | not run | 10 s; 15 s |
| `600-partition`, 30% cut off: the same | 7.2 s; 2.8 s | not run | 10 s; 15 s |
| Both: finality of the round after the return; before the fault | 5.6 to 5.7 s; 5.4 to 5.5 s | not run | no delay |
| `600-equivocate`, all 199 excluded with evidence: finality | 5.7 s | 6.4 s | 15 s |
| `100-wan`, 100 ms round trips: finality | 0.44 to 0.46 s | 0.44 to 0.47 s | 1.2 s |

**Several machines:** hosts of 8 virtual cores whose speed varies by up to 2x and whose traffic passes through tunnels that use
those cores. One run each, started as in [scenarios](../docs/internals/scenarios.md#several-hosts). The Byzantine runs predate a fix that shortens the gossip tick
after an own event.

| 199 of 600 full nodes run, on 10 hosts | Finality (target 60 s) | Peak RSS | Control traffic |
|---|---|---|---|
| `600-split-votes` | 12.0 s | 59 MB | 1.8 MB |
| `600-fork` | 19.7 s | 60 MB | 4.0 MB |
| `600-fork-bomb` | 11.2 s | 68 MB | 9.9 MB |
| `600-event-flood` | 26.1 s | 101 MB | 13.7 MB |
| no attack | 5.3 to 5.9 s | 48 MB | 1.4 MB |

| 600 full nodes on 39 hosts, 120 s rounds | Finality in rounds 1, 2 | Peak RSS | CPU, median | Control traffic |
|---|---|---|---|---|
| `600-forced-rate`: 211,000 to 222,000 events per round | 4.69, 3.44 s | 287 MB (target 300) | 32 to 34 s | 71 to 75 MB |
| `600-unforced-rate` | 1.10, 1.20 s | 58 MB | 2.1 to 2.2 s | 1.3 to 1.5 MB |

The forced rate costs 2.9 to 4.3 times the finality, which **misses** the target of 2; the hosts were up to 89% busy. A run of an earlier
commit on other hosts gave 2.46, 2.78 and 2.49 s, or 2.2 times. Finality does not grow from round to round. The 2 s of CPU without it shows that the one-machine
figure benefits from saturation, under which nodes wake less often and verify larger batches.

## Three sites

The scenarios of `scenarios/wide-area` ran on VMs of 8 cores at three sites with real round trips of 100, 175 and 250 ms, with node
data on ext4. There are 600 full nodes, of which 90 have 100 Mbit/s uplinks and 12 have 20 Mbit/s. Publish times are log-normal and the round
period is 120 s. Updates are **scaled** to 1/64, so that payload bytes are at least 17 times control bytes in the first two rows. Each row is one run of commit
ebc5e79, started as in [scenarios](../docs/internals/scenarios.md#several-hosts). No run violated a promise, and all accepted every timely honest update. At this size the
checker compares the nodes' model hashes but does not recompute them.

| Scenario | Cores | Finality p99 per round | Sync p99 | Target |
|---|---|---|---|---|
| `600 --seed 911` | 312 | 1.97, 1.82, 1.91, 1.75 s | 4.9 to 5.5 s | 2 s |
| `1000-labs --seed 912` | 312 | **2.23, 2.20,** 1.93, **2.07 s** | 6.4 to 7.1 s | 2 s: **missed** in three rounds |
| `equivocation`: 199 full nodes in round 2, all excluded | 160 | 3.0, 3.9, 3.3 s | 6.6, 23.5, 7.6 s | 60 s |
| `forced-rate`: 3 events per second from every node | 312 | 6.1, 4.9, 5.9 s | 7.3 to 9.5 s | 60 s |
| `outage`: 30% of the hosts cut off for 60 s | 160 | 3.0, 4.4, 7.0 s | 7.1, 22.8, 10.0 s | 60 s |
| `outage --seed 906`: 30% of the hosts frozen for 60 s | 160 | 3.2, 3.9, 6.1 s | 7.7, 23.7, 8.1 s | 60 s |

The outages began 3 to 4 s before round 2 was decided and ended 40 s into round 3. The other 420 nodes finalized round 2 alone, and the returning ones
were current within 3.5 s. With `forced-rate` the peak RSS was 356 MB, against 129 MB without. The worst fault-free round of 600 labs in any run was 2.24 s.

**Power loss.** In a further run of `600`, all 39 hosts lost power twice and dropped their unsynced writes: once just after the nodes had reported round 2's
decision and before its model was certified, and once in round 5. No reported decision or model changed, all 600 updates were accepted in every round, and all nodes held the next
model 7.6 s and 21.7 s after the restart; the second figure includes waiting for publishes.

**Wall clocks.** With the hosts' clocks set 30 s ahead, 30 s behind and unchanged in equal shares, three rounds that ran to their deadline accepted
all 599 published updates, with one model hash.

## Joining and long runs

Unless it says otherwise, each row is one run of `jinhollow localnet --scenario scenarios/operations/NAME.toml` on a shared 32-core machine, with
node data on tmpfs and `GOMAXPROCS` 1 or 2.

| Scenario | Case | Result |
|---|---|---|
| `join-at-true-size` | 40M parameters, 4 full nodes of which one lies; a lab joins after round 503 over 100 Mbit/s and 200 ms | Current 39.4 s after its start (the link needs 35.4 s), with 422 MB of RSS. At 600 full nodes the certificates would add about 9 s (projected) |
| `slow-join` | A checkpoint takes 3.2 rounds to download | Current after 5 rounds |
| `mass-recovery` | 180 of 600 full nodes lose their disks at once; 10,000 parameters; 20 hosts at the three sites above | All 180 are current 3.7 s after their restart, and contribute again two rounds later. Finality p99 is 2.8 s in that round and 2.5 s in the next, against 3.0 s before |
| `churn` | 1,000 rounds, 11 labs, 10,000 parameters; 82 restarts, crashes and lost disks; 3 roster changes | No violation. From the first 100 rounds to the last: RSS 28.1 to 29.5 MB, goroutines 60 to 61, sync p99 83 to 68 ms (medians) |
| `long-run` | 3,000 rounds, 10 labs, no restart | From round 400 to 2,800: RSS 29.9 to 31.3 MB, goroutines 55 to 57. The archive grows by 1.4 kB per round, and the audit history by under 0.3 kB |

## PyTorch client

**40.5M parameters, training.** `blocking --size 40m --labs 6 --rounds 10 --steps 10 --batch-size 1 --held-out-count 32
--round-seconds 900 --poisoner`. One lab sends -10 times its update and is rejected in all 10 rounds. All 50 honest
updates are accepted. The weights from `model export` load in PyTorch, and their loss falls from 3.18 after round 1 to
2.88. With 256 tokens per step, this run shows the path at true size, not a well-trained model.
