# Where the time goes in version 6

[The runs of 0.5.0](where-the-time-goes.md) have the method and the limits.

## Before the changes

**Question for separate machines.** Version 6 adds key shares and changes the waiting rule, and no run of 600 real nodes has had them. Where does its round spend the time, and which functions take a real node's CPU time?
One machine cannot answer that: 600 nodes saturate its 32 cores with updates of 4 kB. The smallest cluster has eight nodes on each of 75 hosts of 8 cores, with sizes and links divided by 16.

**A second question for the same cluster size.** That run received 1.8 times the planned bytes, and its vote took 2.4 s, but its records show neither why. Which requests fetch the further bytes, which layer of the vote is slow,
and how much CPU time is in the kernel? A build with a trace of the transfer, the nodes' debug logs and `perf` record that.

Both runs used `600-ordinary-day.toml` of release 0.5.0, with `--scale 16 --setting round_period=54s --sample` and `GOMAXPROCS=2`. The first took **13.4 s**, as 0.5.0 does. The limit is 4.2 s.

| Step of round 2; 561 nodes | 50% | 90% | Last | Cores | Download; upload | In fsync | Waiting | For what |
|---|---|---|---|---|---|---|---|---|
| Publish | -2.6 | -1.7 | 0 | | | | | The scenario |
| Closing | 0.9 | 1.0 | 1.2 | 0.33 | 89; 92% | 2% | 7% | A quorum's deadlines |
| Pieces audited | 9.7 | 10.0 | 10.8 | 0.40 | 78; 77% | 15% | 13% | Chunks: 1.34 GB at true size, where 0.75 are planned |
| Cut | 10.3 | 10.4 | 11.0 | 0.35 | 13; 12% | 2% | 58% | The last endorsements |
| Results attested | 10.9 | 11.6 | 12.6 | 0.77 | 18; 23% | 2% | 23% | Mostly nothing |
| Decision | 12.7 | 12.8 | 13.1 | | | | | Votes: 2.4 s after the cut, against 1.5 s in the round without updates |
| Table and results held | 12.8 | 12.9 | 13.4 | 0.39 | 19; 19% | 1% | 54% | The votes and the last attestations |
| Model | 13.2 | 13.3 | 13.5 | 0.27 | 0; 0% | 6% | 72% | A quorum's signatures |

From its own publish, a lab had the model after 15.8 s, and the slowest 1% after 16.8 s. A node used 7.5 CPU-seconds, and received 7.7 MB of control traffic, which is not scaled and took 1 s of its link.
Other tenants took 26% of the median host's busy time, and up to 65%. The last nodes of the audit and the cut all ran on one host.

The traced run took 18.3 s, on other hosts, which lost 39% at the median and up to 81%. It lost three updates, all on hosts that lost 69% or more. Their labs were scheduled to publish within 3.5 s of the deadline, and not as advised.
One published after the network's first deadline, one 0.1 s before it, and one not at all.

## After the first changes

**Questions for separate machines.** Whole-stripe substitution, attestations before the cut and hedged gossip gain in the simulator, but earlier simulated gains did not show on real hosts. Do these, on the same 75 hosts?
And on kernel TCP with an MTU of 1500, where 40 hosts suffice: do advised labs, without spare pieces and with a short lead, keep every update when 180 full nodes fail at the deadline?

**On 75 hosts, the gain did not show.** At "Replace late attesters early when few stripes lack them", two runs took 17.7 and 15.7 s, and each lost the update of one lab that was scheduled just before the deadline. These hosts lost 44 and 47% of
their busy time, and no earlier build ran on them, so the runs say little. **A comparison needs both builds on the same hosts.** A node still received 1.30 to 1.45 GB at true size, and spent 30% of the transfer in fsyncs instead of 15 to 21%.

**On kernel TCP, no update was lost.** That run was at "chunkstore: write one batch of segments at a time", with a sixty-fourth of the true size, a period of 60 s and 16 Mbit/s declared. Three sites were 100, 175 and 250 ms apart, with 0.05% loss.
The hosts lost 16% of their busy time at the median. Times are at the slowest 1%, and the figures of 0.5.0 are from an earlier run on other hosts.

| Round | Fault, on 180 nodes at the deadline | Accepted, of 594 | Deadline to model | Publish to model | Median node received, MB | 0.5.0: accepted; publish to model |
|---|---|---|---|---|---|---|
| 1 | None; no transfer is measured yet | 594 | 7.4 | 35.1 | 25 | |
| 2; 3 | None | 594 | 18.4; 19.6 | **27.5; 28.6** | 30; 38 | 594; 52 to 58 |
| 4 | Power loss, and a start 25 s later | 594 | **55.1** | 66.5 | 98 | 594; 79, with a start after 10 s |
| 5 | None | 594 | 8.0 | 36.4 | 20 | 575; 42 |
| 6 | Cut off for 74 s | **594** | 32.5 | 63.7 | 85 | 416; 61 |
| 7 | Still cut off at the deadline | 417 | 8.6 | 37.6 | 44 | 416; 31 |

In round 4 the cut came only as the grace period ended, so that round had no margin.

## After the changes

**Questions for separate machines.** On the same 75 hosts, in turn and three times each, is the scaled ordinary day faster than under 0.5.0? And where does the time go at true size, with advised publishes on uneven links, beside 0.5.0?
The second needs about two cores per node, so its smallest cluster has three nodes on each of 200 hosts of 8 cores.

### Divided by 16

Six runs took turns on the same 75 hosts, which lost 17 to 19% of their busy time at the median and up to 77%. This version ran at "Catch three mutants of the transfer with unit tests". The limit is 4.2 s, and the aim of twice that is **missed**.

| Version | Sync time | Median node: cut; model | Received, at true size | CPU per node |
|---|---|---|---|---|
| 0.5.0 | 15.2, 14.7, 14.6 s | 10.6, 9.8, 10.9; 15.0, 14.3, 14.4 s | 1.31, 1.17, 1.25 GB | 8.0, 7.2, 7.4 s |
| This one | **13.8, 12.9, 11.9 s** | 10.2, 10.8, 10.1; 11.9, 12.4, 11.6 s | 1.22, 1.18, 1.09 GB | 7.1, 6.9, 6.5 s |

The whole gain lies after the cut. The first run of this version lost the update of one lab, which was scheduled just before the deadline on a host that lost 73% of its busy time. Its header had waited for the key shares to be computed,
and now leaves first. That fix has not run on these hosts.

### True size

Four runs followed each other on the same 200 hosts, once each, with `GOMAXPROCS=4`. The hosts lost 11 to 16% of their busy time at the median, and up to 63%. This version ran at "Advise a lead that overlaps the primary pieces of a drawn ring".
Every run accepted all 561 timely updates, and both versions certified the same models.

| Round 2 | Version | Sync time | Publish to model: median; slowest 1% | Deadline to model | Received | CPU per node |
|---|---|---|---|---|---|---|
| `600-advised-day` | 0.5.0 | 52.8 s | 53.6; 53.7 s | 10.2 s | 3.85 GB | 48 s |
| | This one | **21.8 s** | 22.2; 27.0 s | 17.2 s | 1.43 GB | 22 s |
| `600-ordinary-day` of 0.5.0, with a period of 54 s | 0.5.0 | **16.7 s** | 18.5; 19.4 s | 15.5 s | 1.11 GB | 17 s |
| | This one | 18.6 s | 19.7; 20.6 s | 17.5 s | 1.15 GB | 20 s |

**Advised labs gain 31 s, but the ordinary day is 2 s slower than under 0.5.0.** Its cut came at 16.5 s instead of 13.8, and the time from there to the model fell from 2.8 to 1.3 s. One pair of runs does not show the spread, but
the first round of the advised day agrees: 22.6 s against 20.9. The 23.7 s of [the earlier run](where-the-time-goes.md) were on other hosts, and are no baseline.

**The limit** of the advised day is about 7 s on links that carry their rate: 0.8 GB at 1 Gbit/s, and four disseminations. These hosts gave the median node 0.57 of its rate while all were sending, so **the limit here is about 12 s**, and the round takes 1.8 times that.

| Step of the advised round 2; 561 nodes | 50% | 90% | Last | Cores | Download; upload | In fsync | Waiting | For what |
|---|---|---|---|---|---|---|---|---|
| Publish | -0.7 | -0.4 | 0 | | | | | The advice, with a lead of 4.6 s |
| Closing | 5.2 | 5.2 | 5.3 | 0.69 | 57; 62% | 3% | 20% | The deadline |
| Pieces audited | 18.9 | 19.8 | 20.4 | 0.89 | 50; 48% | 5% | 18% | Chunks: **1.8 times the planned bytes** |
| Results attested | 18.0 | 20.0 | 21.3 | 1.53 | 13; 0% | 5% | 0% | Nothing |
| Cut | 20.1 | 20.2 | 20.4 | 0.50 | 9; 21% | 1% | 48% | The last endorsements |
| Table and results held | 21.0 | 21.1 | 21.9 | 0.76 | 22; 19% | 1% | 25% | Votes and results |
| Decision | 21.2 | 21.3 | 21.4 | 1.83 | 1; 0% | 6% | 10% | The outer step, beside the signatures |
| Model | 21.6 | 21.6 | 22.2 | 0.65 | 0; 0% | 3% | 47% | A quorum's signatures |

The last five nodes of the audit ran on hosts that lost 28 to 48% of their busy time, against 13% at the median. The long tail of the model is 0.6 s.

## What stands in the way

| Seconds of the advised round | Cause | Evidence | Next step |
|---|---|---|---|
| About 7 | Hosts are slower than they declare, so substitutes add stripes | 1.43 GB instead of 0.8, at half of the declared rate | Draw holders by measured rates, or send fewer bytes |
| About 3 | The transfer is slower than that of 0.5.0 at true size. **Not traced** | For the same bytes, the ordinary day's links were 48% busy instead of 54%, on 0.96 cores instead of 0.81 | Early aggregation competes with the transfer for the CPU ([trace](reserve-stripes.md)), and fetching by stripes uses fewer sources. Run with each undone |
| 1.5 | The vote and the signatures | 1.1 s from the cut to the decision, against 0.8 s without a fault in the simulator | |

Each change's own gain is in [exempt-substitutes](exempt-substitutes.md), [reserve-stripes](reserve-stripes.md), [early-attestations](early-attestations.md), [slow-relays](slow-relays.md) and [node-cpu-time](node-cpu-time.md).
