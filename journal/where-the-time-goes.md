# Where the time goes

**Question for separate machines.** 600 full nodes have never run at true size: all real runs divided updates and links by 16, and one machine cannot move
600 times 1 Gbit/s. Does the real data path keep its links full, or do its CPU time and fsyncs, which the simulator only models, set the sync time?
A node needs about two cores at its peak, and the hosts' network costs some more, so the smallest cluster has three nodes on each of 200 hosts of 8 cores.

## Method

`scenarios/scale/600-ordinary-day.toml` at true size, with `--sample --rounds 3 --setting round_period=54s` and `GOMAXPROCS=4`. Each node has an emulated link of 1 Gbit/s and round trips of 100 to 250 ms.
Among four idle hosts, one carried 2.9 to 3.4 Gbit/s each way and wrote 320 MB/s, so three nodes just fit. Under the full load, other tenants took 18% of the median host's CPU time, 44% at the 90th percentile, and up to 68%.
Times are seconds after the last timely publish. The shares are means over the first 90% of the nodes since their previous step, from samples of 100 ms ([definitions](../docs/internals/scenarios.md#report)). They overlap.

## Before any tuning on real hosts

At "localnet: sample the use of CPU, links and disk for the timeline", round 2 took **23.7 s** and round 3, whose faults are old, 21.7 s. The simulator gives 8.5 s.

**The limit is 4.2 s** on links that carry their 1 Gbit/s: the least number of copies, spread evenly from the first publish on, and four disseminations. These hosts gave the median node 0.6 Gbit/s while all were sending.
At that rate the planned 0.75 GB take 10 s from the median publish, and agreement on a round without updates took 2.05 s here. So **the limit on these hosts is about 10 s.**

| Step of round 2; 552 nodes | 50% | 90% | Last | Cores | Download; upload | In fsync | Waiting | For what |
|---|---|---|---|---|---|---|---|---|
| Publish | -1.9 | -0.9 | 0 | | | | | The scenario |
| Deadline | 1.1 | 1.2 | 1.3 | 0.67 | 51; 67% | 1% | 25% | Chunks of the later labs |
| Closing | 1.8 | 2.0 | 2.8 | 0.67 | 64; 59% | 1% | 25% | A quorum's deadlines |
| Pieces audited | 16.6 | 18.0 | 21.0 | 1.02 | 56; 54% | 12% | 12% | Chunks, **twice the planned bytes** |
| Cut | 18.3 | 18.5 | 19.8 | 0.46 | 9; 14% | 1% | 55% | The slower holders' endorsements |
| Results attested | 20.8 | 21.7 | 22.6 | 1.70 | 44; 50% | 1% | 2% | Nothing: 2.5 further threads wait for a core |
| Decision | 21.8 | 22.0 | 22.7 | | | | | Votes, which the aggregation delays from 1.15 to 3.5 s |
| Table and results held | 22.1 | 22.4 | 23.1 | 0.83 | 39; 36% | 1% | 23% | The slower holders' attestations |
| Model | 22.8 | 22.9 | 25.8 | 0.93 | 9; 1% | 3% | 42% | A quorum's signatures |

From its own publish, a lab had the model after 24.8 s, and the slowest 1% after 25.9 s. A node received 1.58 GB (at most 2.18) and used 27 CPU-seconds.

**The last nodes were on slower machines.** Those of the closing, the audit, the cut, the decision and the model had lost 32 to 68% of their CPU time. During the first 7 s, nodes on hosts that lost under 10% received at 0.73 of their
link's rate, and those on hosts that lost over 30% at 0.36.

**The machines were busy, with work that nobody needed.** The median node had its planned 0.75 GB after about 9 s. Then the substitutes of the slow holders started, which doubled every node's bytes, and the stripes that it aggregates.
A further 0.2 GB arrived after the cut. The simulator's links are equal and constant, so it had shown none of this.

**Each round lost one honest update** of 561. Lab 166, on a host that lost 64% of its CPU time, published 1.1 s before the first deadline, and its header did not reach a quorum in time.

## A real network of 1B parameters

**Question for separate machines.** Does a real network in fragments, with a PyTorch lab, keep its simulated times through a power loss, a frozen third and a joining lab? Its 11 nodes need 200 GB of disk, which one machine here lacks, so each gets a host of 8 cores.

`python/benchmarks/run_large_network.py` ran `scenarios/operations/1b-pytorch.toml` once, at "journal: state the question of the 1B run": 1.008B parameters in four fragments, 7 full and 4 light nodes, emulated links,
and one lab that trains with PyTorch on its CPU. The others publish noise. Other tenants took 1 to 4% of the hosts' CPU time. No promise was violated, and every timely update was accepted. A full node used 2.7 GB at the median and at most 4.0.

| Rounds | What happens | Real, s | Simulated, s |
|---|---|---|---|
| 1 | The PyTorch lab starts late in the round, and keeps its steps for the next one. The round waits for its deadline, which the simulated one does not | 34.9 | 4.9 |
| 2, 5, 6, 9, 11 | Nothing | 2.7 to 3.0 | 2.6 to 2.8 |
| 3; 4 | A lab joins, and is the last to hold both models. The others [wait for the deadline](joining-large-models.md#the-first-and-the-last-round), and take 3.9 and 3.8 s. Its updates count from round 5 | 80.8; 21.8 | 82.2; 24.4 |
| 7; 8 | A full node loses power while it writes its fragment: its file system is shut down with 400 MB unsynced. Its update of round 8 counts | 3.2; 2.7 | 2.7; 2.7, without the fault |
| 10 | Two of seven full nodes freeze during the uploads | 4.9 | 9.1 |
| 12 | Two holders lose much of their CPU time at the cut, as described below | **4.0** | 2.8, without that |

In round 6 the full nodes had closed at 0.15 s, audited at 0.95, cut at 1.15, held all results at 1.90 and the model at 2.35; the last of them was 0.02 to 0.2 s behind at each step. They waited for 3% of the transfer, with 1.7 cores
and 59% of the downlink in use, and for 72% of the 0.2 s before the cut. The outer step took 0.46 s on 3.9 cores. The limit is about 1.7 s: 0.2 GB at 1 Gbit/s take 1.6 s, of which 0.3 s precede the last publish, and six one-way delays add 0.4 s.
The PyTorch loop was blocked for 2.0 to 2.6 s of each 60 s, mostly to load the fragment.

**Round 12 had two slow hosts.** In the 2 s after the cut, node 2 lost 58% of its 8 cores to other tenants and node 1 lost 41%, against 9 to 23% on the other five. Nine tenths of node 2's remaining CPU time were in the kernel.
They attested 2.52 and 0.85 s after their cuts, and the others after 0.12 to 0.23 s. Substitutes then fetched node 2's stripes, which were the further 0.06 GB, and so most nodes stepped before it had attested.
Node 5 was about 1 s late in rounds 5 and 7, which took 3.0 and 2.8 s. Why the kernel was so busy is unknown, because only node 0 has a profile.

| Round | Cut, s | Last attestation of the median node, s | Model on full nodes, s | Received, median and most, MB |
|---|---|---|---|---|
| Real round 12 | 1.01 | 3.21 | 3.87 | 265; 336 |
| Simulated without a fault | 1.12 | 1.18 | 2.19 | 193; 193 |
| Simulated with `{kind = "pause", nodes = "1-2", trigger = "publish", offset = "1100ms", duration = "2500ms"}` | 1.12 | 3.13 | 3.81 | 277; 323 |

The simulated rows have no joiner, and a period of 20 s. **Wrong guess:** that the freeze of round 10 was the cause. With real nodes at `--scale 64`, the second round after each of two such freezes took 3.5 and 3.6 s,
and the rounds before any took 3.9 and 4.0 s. The frozen nodes only publish earlier afterwards, by 20 s in the real round 12, because their uploads of round 10 were long.

## Further questions for separate machines

Do substitutes that follow measured speeds, and the cheaper audit, shorten the real round as they do the simulated one? And do the three failures hold together at 600 full nodes, with three events per second from each,
whose simulation needs over 30 GB for the events alone? Both use the same 200 hosts.

### The ordinary day again

At "journal: state the questions of the second run on separate machines", round 2 took **26.6 s** and round 3 23.0 s: **no faster**, where a simulated copy with constant, uneven links had gained 21%. The hosts were others, and lost 20% of their
CPU time at the median and 53% at the 90th percentile. The median node again received at 0.6 of its link's rate, so the limit is again about 10 s.

| Step of round 2; 558 nodes | 50% | 90% | Last | Cores | Download; upload | In fsync | Waiting | For what |
|---|---|---|---|---|---|---|---|---|
| Closing | 1.9 | 2.1 | 3.2 | 0.63 | 62; 54% | 2% | 28% | A quorum's deadlines |
| Pieces audited | 19.8 | 20.2 | 22.8 | 0.81 | 43; 42% | 11% | 24% | **The substitutes' start:** the median link idles from 9 to 14 s |
| Cut | 20.1 | 20.3 | 24.3 | 0.76 | 17; 21% | 2% | 26% | The last endorsements |
| Results attested | 21.4 | 24.7 | 25.8 | 1.63 | 18; 11% | 1% | 4% | Nothing |
| Decision | 23.6 | 23.7 | 25.0 | | | | | Votes: still 3.5 s after the cut |
| Table and results held | 25.7 | 25.9 | 26.6 | 0.55 | 9; 11% | 0% | 45% | The slowest tenth of the attestations |
| Model | 26.4 | 26.5 | 26.7 | 0.95 | 7; 2% | 4% | 41% | A quorum's signatures |

A node received 1.33 GB instead of 1.58, and used 24 CPU-seconds instead of 27. Its results were attested 1.3 s after its cut instead of 2.5. **Wrong guess:** that the aggregation delays the decision, which came no sooner.
The last nodes of the closing had lost 46 to 76% of their CPU time. One update of 1,122 was lost: its lab signed it 0.1 s before its deadline, over a second after its scheduled time.

### Three failures at once

`scenarios/scale/600-three-failures.toml` with `forced_event_rate = 3` and a period of 54 s, on the same hosts: 190 labs equivocate, 180 full nodes are cut off for a minute at the peak, and the DAG has 155,000 events.
All 197 connected honest labs had their updates accepted, and the model 35.6 s after the deadline. The cut-off nodes had it 5.1 s after the healing began. Of the 39.6 s of sync time, 15 s were the transfer after the closing, and 15.8 s the vote.
A node received 2.3 GB and used 56 CPU-seconds. Under half of the weight was accepted, so the model did not move.

The checker first reported that cut-off nodes had finalized the round. The hosts had ended the partition over 3.8 s, and every such decision followed the first of those ends, through a node that reached both sides. The checker now ends an isolation there.

## Idle holders start at once

**Question for separate machines.** Idle holders had been limited to 1/32 of a stripe, and evaluating the cuts took 0.65 s of each event loop. Do the two fixes shorten the real round? The hosts differ
from run to run, so the first run's code follows on the same ones.

**No.** At "journal: state the question of the third run on separate machines", round 2 took **23.7 s** and round 3 22.0 s. The first run's code took **23.5 s** in round 2 on the same hosts, which lost 14% of their CPU time at the
median and 47% at the 90th percentile in both runs. Neither lost an update, and both certified the same model. The limit is still about 10 s, so the round takes 2.4 times its limit.

| Step of round 2; 551 nodes | 50% | 90% | Last | Earlier code: 50%; last | Cores | Download; upload | In fsync | Waiting | For what |
|---|---|---|---|---|---|---|---|---|---|
| Closing | 1.9 | 2.0 | 2.4 | 1.6; 2.0 | 0.64 | 66; 58% | 2% | 24% | A quorum's deadlines |
| Pieces audited | 17.1 | 17.8 | 21.8 | 15.9; 21.5 | 0.96 | 55; 55% | 13% | 13% | Chunks. No link idles, but a node receives 1.44 GB |
| Cut | 18.0 | 18.1 | 18.9 | 17.2; 22.0 | 0.65 | 13; 13% | 1% | 37% | The last endorsements |
| Results attested | 19.4 | 20.2 | 22.9 | 20.2; 24.2 | 1.94 | 11; 12% | 1% | 1% | Nothing |
| Decision | 21.1 | 21.2 | 22.2 | 21.0; 24.0 | | | | | Votes |
| Table and results held | 22.8 | 22.9 | 23.5 | 22.0; 25.0 | 0.45 | 6; 8% | 0% | 55% | **The last 2% of the attestations** |
| Model | 23.5 | 23.5 | 24.1 | 22.6; 25.2 | 1.00 | 13; 5% | 3% | 36% | A quorum's signatures |

From its own publish, a lab had the model after 25.3 s, and the slowest 1% after 26.3 s. Against the earlier code, a node received 8% less and computed 8% less, and the model's long tail fell from 2.6 to 0.6 s. The median node was 0.9 s later.
The last nodes of the closing and the model were mostly on hosts that had lost over 40% of their CPU time. Those of the audit and the attestations were often on fast hosts, probably because they had substituted the most.

## What stands in the way

| Seconds | Cause | Evidence | What could remove it |
|---|---|---|---|
| About 7 | **Slow hosts cost everyone bytes.** A quarter of the nodes receive at 0.36 of their link's rate. A stripe's threshold rises with each holder that does not endorse, so replacing them takes more copies than they would have stored | 1.44 GB per node instead of 0.75, on links that never idle. [The simulated floor](measured-capacities.md) for such rates is about 15 s | Draw the holders by the rates of earlier rounds, so that slow nodes start with fewer stripes. Or fewer bytes: four fragments |
| About 3 | The step waits for a few late attestations | 1,071 of 1,104 attestations were made by 20.7 s, and the last 16 after 21.7 s. Every node waits for those, at 0.45 cores | Not traced. Let a further holder attest at once where a stripe's attesters are slow |
| About 2 | The vote takes 3.1 s after the cut, against 1.2 s in a round without updates | Two guesses were wrong: the aggregation's threads, and the evaluation of the cuts. Fixing both gained 0.6 s | Not traced. The tick that lengthens under lag, on the slowest relays, is the next suspect |

The first cause is a property of these hosts too: three nodes share each, and other tenants take their CPU time. Labs with a machine and 1 Gbit/s each may be nearer to the simulated 7.8 s, but no run shows that.

## The released code, scaled by 16

**Question for separate machines.** Release 0.4.0 quoted 13.2 s for the ordinary day with sizes and links divided by 16, from one round of code before that release. What does 0.5.0 take under the same scaling, beside
0.4.0 on the same hosts? One machine cannot answer that: 600 nodes saturate its 32 cores with updates of 4 kB. The smallest cluster has eight nodes on each of 75 hosts of 8 cores, as before.

**The two releases are equally fast there.** Four runs took turns on the same hosts, with `--scale 16 --setting round_period=54s` and `GOMAXPROCS=2`. Each accepted all 561 timely updates, violated no promise, and certified the same model.
Only the runs of 0.5.0 had `--sample`, which costs CPU time. Bytes are multiplied by 16.

| Run | Sync time | Received: median; most | CPU per node | Share of the busy time that other tenants took: median; worst host |
|---|---|---|---|---|
| 0.5.0 | 13.6 s | 1.29; 1.58 GB | 7.5 s | 23; 71% |
| 0.4.0 | 14.9 s | 1.07; 1.51 GB | 6.2 s | 27; 77% |
| 0.5.0 | 14.7 s | 1.30; 1.65 GB | 7.5 s | 31; 72% |
| 0.4.0 | 13.3 s | 0.93; 1.32 GB | 5.4 s | 31; 74% |

The limit is 4.2 s, as above, because these hosts carry the scaled links' full rate. So the round takes 3.2 to 3.5 times its limit, and the simulated gain from 9.6 to 7.8 s does not show.

| Step of the first run; 561 nodes | 50% | 90% | Last | Second run: 50%; last | Cores | Download; upload | In fsync | Waiting | For what |
|---|---|---|---|---|---|---|---|---|---|
| Closing | 1.0 | 1.0 | 1.5 | 1.9; 2.5 | 0.35 | 94; 99% | 2% | 5% | A quorum's deadlines |
| Pieces audited | 8.9 | 9.4 | 10.6 | 10.5; 12.5 | 0.41 | 81; 79% | 7% | 12% | Chunks: **1.7 times the planned 0.75 GB** |
| Cut | 9.5 | 9.6 | 11.3 | 11.3; 12.3 | 0.39 | 15; 24% | 1% | 52% | The last endorsements |
| Results attested | 10.0 | 10.5 | 12.7 | 11.8; 13.9 | 0.79 | 15; 21% | 1% | 21% | Mostly nothing |
| Decision | 12.0 | 12.0 | 12.9 | 13.6; 14.2 | | | | | Votes: 2.5 s after the cut, against 1.2 s in the round without updates |
| Table and results held | 13.1 | 13.2 | 13.9 | 14.1; 14.6 | 0.29 | 13; 13% | 0% | 65% | **The last attestations** |
| Model | 13.5 | 13.5 | 13.9 | 14.5; 14.7 | 0.30 | 4; 1% | 2% | 69% | A quorum's signatures |

From its own publish, a lab had the model after 16.1 s, and the slowest 1% after 17.1 s. In the first run, the last five nodes of the cut, the attestations and the decision all ran on one host, which lost 62% of its CPU time.

**What stands in the way** is the same as at true size. The links are busy for 8 s, with 20 to 40% more bytes than under 0.4.0. Probably the substitutes that follow measured speeds start for holders whose hosts only stall briefly; that was not traced.
The other 4 s are the vote and the attestations of the slowest hosts. [The attempts to save those bytes](wasted-bytes.md) gained 2 to 7% in the simulator.
