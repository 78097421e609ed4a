# Bytes beyond the plan

**Problem.** On uneven hosts a node receives a third more than its planned stripes, and with f faulty holders the correct nodes send a quarter more than the floor.
We traced each node's stored chunks, active stripes and sent segments once per second, and then changed one rule at a time. **One change was kept.** The commit "dispersal: add the variants of journal/wasted-bytes.md" has the others, and the trace.

Times are simulated sync times (p99) in seconds, with CPU time charged, and bytes are the median node's, in updates. A list gives seeds 1, 2 and so on. A **quarter** has 150 labs, 45 full nodes and a quarter of the rates.
**15 nodes** is the network of `TestFaultyHoldersCostNoHonestUpdate`. Unless the text says otherwise, every run accepted all timely honest updates.

## Uneven hosts

In `scale/201-uneven-hosts` the links of the slow holders are full throughout, so the others' substitution does not delay them. They end last for another reason. In the 3 s before its speed is noted,
a slow holder fetches all its stripes alike, and about one stripe's worth of that belongs to those that it then drops. Only the second plan had allowed for that. Now one formula serves both.

| Change, each by itself unless marked | Sync time | Received | Kept |
|---|---|---|---|
| None | 19.04, 18.80, 19.32 | 67, 64, 64 | |
| The first plan allows for the time before it | **18.22, 17.88, 18.02** | 67, 65, 65 | Yes |
| The plan aims at 0.88 of its estimated load; with the row above | 18.29; 17.74 | 67; 64 | No. The factor is fitted to one distribution of rates |
| The first speed is measured 1 s later | 19.86 | 68 | No |
| An idle node keeps its budget of a 32nd of a stripe | 19.54 | **55** | No. It loses more when speeds [have errors](measured-capacities.md#the-second-real-run) |
| An oracle gives the true speeds when they are measured, with the kept change | 19.10 | 67 | |
| An oracle gives them when the round opens, and there is no second plan | **15.89** | **52** | |
| In a second round: the kept change; instead, each node notes the previous round's speed at the opening | 16.58; 16.99 | 62; 61 | No |

The first seeds of the second, third and fifth rows also had the change to relays below.
**At true size the kept change gains less:** `scale/600-uneven-hosts` takes 19.79 instead of 20.21 s in one seed, with the same cut and the same bytes.

**Wrong guess:** that the error of the speeds is the problem. Fast nodes do note 0.5 to 0.7 of their rate, because the labs limit the first seconds. But true speeds at that time gained nothing. Measured speeds of the previous round, noted in time, gained nothing over the kept change either. The oracle's gain needs speeds that are both early and exact.

**The extra bytes are not the delay here.** Idle nodes fetch 12 updates' worth of single pieces, and that gains 0.5 s. Simulated hosts share no CPU or network, so on real ones these bytes may cost more.
Single pieces also bring the cut forward without completing a stripe. The attestations then follow the cut by up to 2.6 s, like the late ones of the [real run](where-the-time-goes.md#what-stands-in-the-way), which was not traced.

## Faulty holders

With `slow_serve` at true size, a correct node's links are full in both directions, and 15 stripes take 43 s. A node stores up to 8% more, and 8% of what it sends goes to the faulty nodes.
**Most waste comes from changes of plan.** A slow server first counts as absent, then as lagging with some progress, and in a quarter it then catches up with the substitutes, which have half as many stripes again.
Each change balances the substitutes afresh. In a quarter they had stored 30 to 50% of eight stripes that they then dropped.

| Change | Case | Before | After | Why it lost |
|---|---|---|---|---|
| A holder that has lagged stays so | Quarter, `slow_serve` | 58.8 | 62.1 | One correct holder stays replaced, and the faulty ones are served as before |
| Overdue segments earn no credit | The same | 58.8 | 62.0 | The faulty ones catch up one by one |
| Both, with the change to relays | The same; true size | 58.8, 57.8; 55.4 | 56.2, 57.6; **58.1** | No gain at true size |
| Instead of staying so, it must reach the median's pieces | The same | The same | 56.5, 59.1; 55.6 | The same |
| The first plan replaces all lagging holders, with or without progress. With the next row | True size; quarter | 55.4; 58.8, 57.8 | **53.4**; 65.9, 59.6 | **The first quarter lost an update,** in a cut at the end of the grace period. `fetch_only` took up to 70 s |
| A node's own download marks the network as busy | True size, `slow_serve` and `fetch_only`; the same at 15 nodes, mean of four seeds | 55.4, 54.8; 61.1, 57.6 | 55.4, 53.3; 58.9, 58.2 | A further rule, for a gain within the spread of the seeds |
| Refusing holders are not replaced at once if most updates have a refusal | `censor` at true size, with the row above; at 15 nodes, mean of four seeds | 53.5; 49.3 | 51.7; **54.3** | Small networks lose 5 s |
| Such holders lag at once instead | A quarter; 15 nodes | 51.5; 49.3 | 50.2; 49.5 | 25 lines, which a censor evades by silence |
| A relay ends once a reliable holder offers the chunk | Quarter, `slow_serve`, in a variant without credit for lagging holders | 61.9 | 60.2 | At true size such chunks are 1 to 3% of the bytes, and come last. A lab may be waiting for their acknowledgement |
| Copies of the own payload count against a peer's quota | Quarter, `fetch_only`, with other changes | 60.8 | 57.1 | At true size they are 2% of the bytes sent, and a correct substitute may need them |

The rows from the third to the seventh ran together with some of the others, so their differences of 1 to 2 s are not attributable.

**`slow_serve` broke no promise in 40 seeds at 15 nodes.** With publishes 16 s before the deadline, 30 seeds decided 47 to 58 s after the last publish, where the test allows 60 s. Promise 4 counts from the deadline, and the last model
came 41 to 52 s after it. With publishes 8 s before it, that was 49 to 55 s in 10 seeds. In the slow seed that we traced, the honest updates were resolved after 37 s, and the round then waited for the slow servers' own.

## What stands in the way

| Case | Measured | Cause | What could remove it |
|---|---|---|---|
| Uneven hosts | 18.0, against 15.9 with the oracle | The speeds are known 3 s too late, and those of fast nodes are too low | A measurement of the link and not of its sources, such as the peak rate of earlier rounds. It must not stay low at a node that has few stripes, or slow sources |
| The ordinary day at 600 | 7.5, with two of the variants | Holders of six stripes receive at the link rate until their last piece, and store under 2% beyond them and their own update. The cut follows within 0.5 s, and the model 1.2 s later | Fewer bytes |
| At 150 | 21.3 | 17 stripes take 19 s at the link rate, and the light nodes 1.3 s more. The further 0.1 to 0.2 GB are relays and substitution in the last 2 s. Dropping withdrawn relays, and the idle nodes' substitution, gained 0.15 s | Fewer bytes |
| 30% of 45 frozen | 49.0 | In a quarter the links idle for 3 s before the cut. The frozen labs' timeouts start only when the backlog of their group ends. The light nodes take 3.3 s through 32 uplinks | Run the timeout of an update with an unoffered chunk during the backlog. Ignoring endorsements as progress gained nothing |
| f faulty holders at 45 | 50 to 55 | 43 s for the stripes, 2 s until the model and 3.3 s for the light nodes exceed the target of 45 s. Changes of plan cost 2 s | A plan that moves no other stripe when one holder's state changes, and that all nodes still derive alike |
