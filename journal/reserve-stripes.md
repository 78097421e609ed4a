# Reserve stripes, and one stripe after the other

**Problem.** 600 real nodes, with sizes and links divided by 16, cut 9.5 to 12.4 s after the last publish, and the simulator after about 5.5 s. They received 1.7 times the planned bytes.
[Earlier attempts](wasted-bytes.md) had tuned the simulator's constant links, and gained nothing on real hosts. So we first traced a real run: each node wrote its stored, audited and endorsed pieces, its plan and its requests five times a second.

## What the real nodes did

One run of `scale/600-ordinary-day` on 75 hosts. Times are seconds after the closing, and the cut came at 11.6. A stripe takes 1.3 s at the link rate, and the median node received at 0.87 of that rate.

| Stripes that the mean node received | |
|---|---|
| Primary ones | 3.82 |
| As a planned substitute | 1.74 |
| Begun as a substitute, and dropped by a later plan | **0.81** |
| Single pieces that lacked endorsements | **1.78** |
| Duplicates; relayed first copies; after the cut | 0.05; 0.05; 0.07 |

The guess that brief stalls made holders lag was wrong: at most 17 lagged beside the 30 dead ones, and briefly. The causes were these.

- **The plan gave a tenth of the nodes 8 stripes,** where the mean was 5.6. They ended at 8.3. A slow holder kept its stripes if they took up to a quarter longer than the plan, and that load then became the limit for all substitutes.
- **108 nodes noted a speed,** 70 of them for the second plan. Nodes fetched all their stripes at once, so each change of plan wasted a share of the stripes that it moved.
- **Busy hosts held back their endorsements for 2 to 4 s.** A lag lengthens the batches of verdicts, and a flush did not end that delay. The plan has no spare holder, so every stripe waited for such a host.
- **Idle nodes then fetched single pieces** of several stripes at once, which completes none for the attestations.

## What a policy can reach

A fluid model of 600 nodes compared policies in seconds of CPU time, where one simulation takes minutes. It has the real thresholds and orders, 30 exempt and 30 dead nodes, whole stripes at each node's rate,
and 0.7 s of delay in what nodes know of each other. Cells give the time until every stripe has enough whole holders, in downloads of one stripe, as means of 12 draws. The last two rows have 6 and 3.

| Policy | Even | Rates of the real run | 3% paused at any time | Rates of 0.22 to 1 |
|---|---|---|---|---|
| The plan for the dead nodes alone | 6.4 | 15.1 | 9.9 | 18.0 |
| And reserve stripes, with all planned ones fetched at once | 6.4 | 9.3 | 8.2 | 14.6 |
| One stripe after the other instead | 6.4 | 8.6 | 7.5 | 12.2 |
| The same without any plan | 7.0 | 8.7 | 7.6 | 12.3 |
| One plan by speeds with errors of 7%, without reserves | 7.2 | 9.0 | 10.6 | 13.1 |
| **That, with reserves** | 6.8 | **8.1** | **7.8** | **11.7** |
| A new plan every second | 6.8 | 8.1 | 7.6 | 11.7 |
| One plan by a search with hard limits per node | 6.9 | 7.8 | 7.5 | 11.3 |
| The best assignment in hindsight | 6.4 | 7.1 | 6.4 | 9.2 |

So the second plan went, and a better planner was not built. **Even in hindsight the real rates cost a tenth, and the uneven ones over two fifths:** each holder that a stripe loses takes over three further ranks.

## The design

- **A node completes one stripe after the other, by rank.** A slow or stalled node then still has some whole ones, and a change of plan before its substitutions wastes nothing. The relief of a slow holder needs no tolerance or allowance for waste.
- **Reserve stripes.** A node that is about to run out takes the stripe with the least slack: the live holders before its rank, minus the threshold. That rule needs no agreement, whereas a planner moves many stripes for one different input.
- **A flush ends the batch of verdicts also on a lagging node,** once per stripe.

## What each change gained

Simulated, one seed unless a list gives more. Cells give the median cut in seconds after the last publish. **Even, paused and slow** have 120 full nodes with 5% dead and 4.7 primary stripes of 1.2 s.
In *paused* one node per second stops for 4 s, and *slow* has the rates of the real run. The last column counts updates at the median node. Differences under 0.3 s are within the spread of the seeds.

| Change | Case | Before | After | Received |
|---|---|---|---|---|
| Reserve stripes at any slack below 2 | `201-stalling-hosts`, an earlier draw of its pauses; even | 7.6; 7.7 | 7.0; **8.3** | 53 to 46; 27 to 32 |
| Missing reserve pieces no longer keep a node from refusing a withheld update, primary stripes go first, and reserves start 0.15 s later | Even | 8.3 | 7.9 | 28 |
| One stripe after the other, and not the primary ones at once | Even; paused; slow | 7.9; 10.0; 9.7 | 7.8; 10.3; 9.7 | |
| Reserves only while some holder is late, and late by more than one stripe's download | Even; 45 full nodes without faults | 7.9; 32.5 | 7.7; 31.7 | 28.5 to 27.5; 39 to 36 |
| Late by the holder's own capacity and speed, not against the median's share | Paused; slow | 10.1; 9.6 | 10.1; 9.6 | 35 to 32; 32 to 30 |
| Intermediate stripes are flushed only under overload, and a reserve stripe once | `201-stalling-hosts`, two seeds; its events | 7.0, 6.4; 3,900 | 6.8, 6.6; 2,650 | |
| Requests to a holder that is silent for 0.5 s are repeated elsewhere | The same | 6.8, 6.6 | 6.8, 6.5 | |
| All of these, with other changes that landed meanwhile | Even; paused; slow | 7.7; 11.0; 9.9 | 7.5; 10.1; 9.6 | 27 to 28; 37 to 32; 33 to 30 |

The simulator shows no gain for the order by stripes. It stays for what only real hosts have: changes of plan by noted speeds, and lagging nodes whose finished stripes must be seen.

**Long transfers keep the order by updates.** By stripes, a grace period that ends too soon loses a whole group of updates instead of the last few, and `transfer/freeze` took 55.7 s instead of 47.7.
So a node goes update by update if there are several groups, and in the second half of the grace period.

## The second real run

At "Replace late attesters early when few stripes lack them", on hosts that lost 44 to 47% of their busy time instead of 39%. The cut came 10.2 s after the closing.

| | First trace | Second |
|---|---|---|
| Stripes received; of those, dropped by a later plan | 8.3; 0.81 | 6.9; 0.27 |
| Planned stripes at the 90th percentile | 8 | 7 |
| From when the median node has stored 3.5 stripes until they are seen endorsed; the same for the 90th percentile | 1.7; 2.5 s | 0.8; 1.0 s |
| Median use of the downlink from 3.6 to 7.2 s | 0.77 to 0.87 | **0.51 to 0.64** |
| Share of the time in fsyncs | 0.21 | **0.31** |

**The planned waste went, and the links idled instead.** No simulation showed that. Three causes were fixed afterwards.

- **A substitute's rate followed its number of sources:** 0.50 of its link with 12 to 15, 0.60 with 16 to 19, and 0.77 with 20 to 23. It had 9 and a few. It now has 15.
- **Sources for complete stripes displaced those of the stripe in progress,** whenever the next reserve stripe changed.
- **Every step started an audit, and so an fsync.** During a backlog audits now go in batches of 0.4 s.

A fourth is the hosts' CPU. From 3.5 s on, when the early aggregation starts, 58% of the nodes lagged by 5 ms or more, against 25% before. Nodes with a lag over 15 ms sent at 0.40 of their link, and those under 5 ms at 0.66.

## Slow servers

A reserve stripe is in no plan, so a holder needs credit to fetch it from new sources. The first version gave every neighbour that credit from the closing on. With 45 full nodes that is six stripes for each faulty one.
The 14 slow servers of `transfer/slow-serve` then kept up, most never lagged for long, and the correct nodes served them. Now only a drawn ring grants the credit, and only to a node that has endorsed half of its pieces.

| Sync time of round 2, simulated | Before this work | Credit for all | Now |
|---|---|---|---|
| `transfer/slow-serve`, seed 1 | 54.1 | 61.5 | **52.7** |
| A quarter of it, seeds 1 and 3 | 58.3, 59.6 | 54.0, 57.4 | **61.3, 65.9** |

The quarter moves the other way, and took 61.8 and 64.7 s a few changes earlier. Relying on the slow servers and replacing them cost about the same. What costs more is a mixture, in which they lag, catch up and lag again.
[Keeping them replaced](wasted-bytes.md#faulty-holders) had failed before, and was not tried again.

## Two tests that changed

**An update that no holder has is now refused behind a backlog, once every other update is resolved.** A slow node keeps fetching resolved updates for its attestations. With a third of such nodes the refusal of a withheld update
lacked its quorum, which cost 2.5 s on rates of 0.22 to 1. `TestTimeBehindABacklogDoesNotCountAgainstAnUpdate` had exactly that case, so its update now has a report of progress, and `TestBacklogOfResolvedUpdatesDelaysNoRefusal` has the other.

This can refuse an honest update that was accepted before. No segment of it may have reached the node or any neighbour for `straggler_timeout` after the closing, its lab must not be waiting for this node's requests, and its first copies must precede the backlog.
On even links such an update was always refused, because the backlogs end before the last update is resolved. The backlog of slow nodes gave it further time by accident, and no promise counts on that.

**A piece is audited without the node's other pieces,** unless the transfer goes update by update. `TestCompletePiecesOfAStarvingUpdateAreAudited` asserted the wait for the others, and `TestEachPieceIsAuditedWithoutTheOthers` replaces it.
The expected failure beside it belonged to [a check that the exact audit no longer has](bugs/bug-lab-chooses-compared-pieces.md), and was removed. Auditing sooner refuses no update: a piece's verdict depends on no other piece, and the approval still needs all audit stripes.

## What failed

| Attempt | Result |
|---|---|
| A backlog of one primary stripe holds back the next | 10 full nodes with packet loss took 10.9 s, where 9 s are allowed. Only the windows of all holders fill a long path |
| A backlog of primary stripes does not hold back the substitutions | 0.2 to 0.3 s slower in three simulated cases of four. Fast nodes take the uplinks from slow ones |
| A slack of 4 instead of 2; counting a holder as late after half of the holder timeout | 7.1 and 7.0 s against 7.0, with up to 6% more bytes |
| Larger first windows for the sources of substitutes | No change |
| Windows that keep their size on a saturated link until they fill 0.6 of the pool | 36 real nodes on one machine: 7.6 to 9.1 s against 7.4 to 8.4 |
| A later start of the speed's measurement | The same 6 of 36 real nodes on even links noted a low speed. |
| **Wrong guess:** the holders of a stripe with many substitutes are its bottleneck | Their uplinks were half idle, whatever the number of substitutes |
| **Wrong guess:** the upload quota throttles correct nodes | No simulated peer was over its quota. The real trace did not record it |
| Slow holders with a noted speed keep a tenth fewer stripes | `201-uneven-hosts`: 18.5 against 18.8 s, which is within the spread |

## Results

These runs accepted all timely honest updates, but for one real lab on the slowest host. Cells with several figures have new seeds. The results include the early attestations and the faster vote.

| Case | Before | Now | Aim |
|---|---|---|---|
| `scale/201-stalling-hosts`, simulated: cut; sync time | 7.3 to 8.1; 11.3 to 12.1 | 6.6 to 7.0; 8.0, 8.2, **8.7** | 8.5 |
| `scale/201-uneven-hosts`, simulated: cut; sync time; updates received | 15.5; 18.0; 66 | **16.4 to 16.6; 18.6 to 18.8**; 62 | |
| `scale/600-ordinary-day`, simulated, seed 2: cut; sync time; GB at the median node | 6.3; 7.6; 0.87 | **6.8; 8.1**; 0.75 | |
| `transfer/freeze`; `censor`; `wrong-results`; `fetch-only`, simulated, seed 1. Before is the worst of three seeds of 0.5.0, and one for the last | 49.0; 53.9; 50.4; 54.4 | 48.0; 51.7; 49.7; 51.1 | |
| `scale/600-freeze`, simulated, at the first commit of this work | 25.5 | 24.6 | |
| 600 real nodes divided by 16, on the same hosts as 0.5.0: cut; median model; events | 10.6; 15.0; 12,500 | **10.2**; 11.9; 7,400 | A model at 8.4 |

**On real hosts the cut gained 0.4 s, where 4 s were needed.** The model gained more, because whole stripes and early attestations leave less to do after the cut.

## What stands in the way

| Case | Measurement | Cause, and what could remove it |
|---|---|---|
| Real hosts | The median downlink is 0.81 to 0.97 full until 4 s after the closing, and 0.59 to 0.71 for the 4 s that follow. A node receives 76 MB, and its planned stripes are about 53 | That run had no trace. In the previous one the last 4 s were reserve stripes of 2 s each, from few sources whose CPUs were aggregating. Slack could be planned from the start, where a further stripe has 3 s to find its sources |
| Any hosts | The busiest holders' six stripes end 4.5 s after the closing at this scale, on full links | Fewer copies or bytes. Both are settings |
| Constant, even links | The simulated ordinary day at 600 lost 0.5 s | Not traced. At 120 nodes, reserve stripes and the order by stripes each took a few percent from the busiest holders' links |
| Constant, uneven rates | The slowest nodes end last, with 7 stripes at 0.22 of their link. 24 of them lag for 5 s although they keep to the plan, and 3.2 stripes per node are dropped | The second plan had corrected the speeds, and is gone. Why they lag was not traced |
| `600-freeze` | The last endorsement comes 17 s after the closing, and the cut at 21 s. The busiest nodes hold 16 stripes, and the median 13 | The timeouts of the frozen labs' incomplete updates start only after the transfer |
