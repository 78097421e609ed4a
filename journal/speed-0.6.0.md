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
