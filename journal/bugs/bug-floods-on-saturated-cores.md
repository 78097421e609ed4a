# Floods on saturated cores cost updates and time

Status: open for the slowdown. No flood has exceeded 45 s since the last change below

- **Found by:** the runs of [every adversary](../every-adversary.md#150-real-processes) on 150 real processes.
- **How it shows:** 150 real full nodes ran on 8 cores of a shared machine, with `--scale 64` and the [rules for saturated CPUs](bug-saturated-cpus-empty-a-round.md).
  The scenario was `scenarios/adversaries/one-machine.toml` without its empty first round. The 49 attackers share those cores. Each figure is one run.

| Adversary | Honest updates accepted | Slowest decision after the deadline, s | CPU seconds of a node, median | Events |
|---|---|---|---|---|
| None | 150 of 150 | 8 | 1.5 | 1,122 |
| `repeat_messages` | 101 of 101 | 44 | 6.0 | 3,027 |
| `frame` | 90 of 101 | 51 | 4.1 | 4,095 |
| `event_flood`, with tests on the same cores near its end | 93 of 101 | 76 | 8.7 | 36,465 |
| `fork_bomb` | Not recorded | 90 | 7.4 | 23,792 |

- **Cause:** under `frame` all lost updates are `missing`: their [headers were late](bug-headers-late-on-saturated-hosts.md). Under `event_flood` a fifth of an honest node's
  time is signature checks. Under `fork_bomb` 30% is `Buffer.Tick`, half of it the walk over pending ancestors, and 19% is fetch replies.
- **Attempts:** a refused neighbour's messages are now charged and ignored. Each used to close the link, so a framer caused a TLS handshake per link and
  second. The gain was not measured. The [faster repair of headers](bug-stolen-upstream-voids-202.md) does not explain the missing updates: in three
  alternating pairs of runs with a period of 30 s, 1 of 300 updates was `missing` with it and 2 without. Smaller budgets for redundant gossip
  [did not help](../dissemination.md#what-did-not-help-against-repeat_messages) earlier.
- **A failed attempt at `fork_bomb`,** on 4 cores, with labs that publish early, one run each. 100 full nodes decided 30 s after the deadline and lost no update. `Buffer.Tick` took 9% of an honest node's time,
  half of it in the walk, which visits a completed ancestor only once per pass. 130 full nodes had no decision after 88 s, when the run was stopped. Two changes were tried together: an interval between scans that
  grows with the lag, and a stall that counts less again above a lag of 30 ms, so that `buildStallLimit` grows later. The median cut came after 41 instead of 53 s, but the decision only after 93 s, with 16,728 events.
  Neither was kept. The vote took 51 s of that, so the next step is to find out whether honest cuts descend from the bombs.
- **Test:** `TestFloodOnSaturatedCoresBreaksNoPromise`. It runs on request, under `taskset` with 4 cores.

## Partial fix

| Cause | Change | Test |
|---|---|---|
| Replacing the flooders as holders stalls the round, which raised the admission rate until every node had the whole flood | Creators that are over 128 events ahead get an eighth of the rate, and a stall counts an eighth for it | `TestFloodingCreatorsShareTheRateOfOneCreator`, `TestShortStallAdmitsAFloodThatAnotherCreatorCites`, `TestFloodingCreatorAdvancesWithTheCommonHeight` |
| Each admission freed room for one event, and a repair then verified 32. Replies took 15% of an honest node's time | Capacity is checked before signatures, and a repair needs half of it free | `TestEventsBeyondPendingBytesAreNeitherVerifiedNorRequested` |
| A burst was verified while the labs published | Its newest event is verified first, and most of the rest is postponed | `TestFloodInOneBurstIsPostponedUnverifiedButItsHeaderCounts` |
| An event with a fork proof could cite a carrier, and its creator's header then waited for that | After a fork such events have no other-parents | `TestHeaderAfterAForkProofWaitsForNoOtherCreator` |
| A header waited for trees, repairs and the longer ticks of overload | Near the deadline it is pushed over two hops, and starts a tick | `TestHeaderNearTheDeadlineCrossesTwoHopsWithoutASubscription`, `TestOverloadDelaysNoHeaderByATickNearTheDeadline` |

The last two causes come from reading, and their gains were not measured separately. The same scenario, on 8 cores of a shared machine, one run each, before; after:

| Adversary | Honest updates lost | Slowest decision, s | CPU seconds of a node, median | Events |
|---|---|---|---|---|
| None | 0; 0 | 11.4; 11.3 | 1.4; 1.4 | 1,106; 1,070 |
| `event_flood` | 1; 0 | 41; 34 | 6.3; 3.7 | 31,318; 10,009 |
| `event_flood` in one burst, `--seed 2` | 12; 0 | 58; 53 | 3.8; 2.7 | 34,741; 9,322 |
| `fork_bomb` | 18; 0 | 31; 35 | 2.1; 2.6 | 1,962; 2,766 |
| `frame` | 0; 0 | 45; 43 | 3.2; 3.4 | 5,339; 4,494 |
| `repeat_messages` | 0; 0 | 42; 44 | 6.1; 6.4 | 2,290; 2,292 |

Most runs shared their cores with another network that was starting or idle. The 18 updates were lost while another was busy, so that row shows no gain.
With every change but the tick for a header, and beside two or more other networks, `fork_bomb` lost 2 updates, `frame` 10, and one of two rounds without a fault 1, as it did before the changes.

**Cost.** An honest node that faulty labs have made emit 128 events more than the others gets the lower rate too. That was not measured.

**Rejected:** no other-parents in any event that only carries items. Three existing tests fail with it.

**Open.** The margin is small. A flooder that stays within 128 events keeps its burst of 32 and the old rate. Nothing has changed for `repeat_messages`, whose cost is spread over
handshakes, calls and reads, and whose attackers use half of all CPU time. Under every flood, most of the round's time passes between the approvals and the last endorsements.

## Suspension

Flooders now [lose their links and calls](../flooders.md), also in the following rounds. If they have cores of their own, the third round took 13 instead of 36 s. The bug stays open: the first rounds still lose headers that are
published in the last seconds, and flooders on the honest nodes' own cores held a round for 84 s.

## Lost updates, and flooders below the budget

The updates were lost before their headers existed. In the first traced run, all 16 lost ones were refused as late by their own node or signed within 0.1 s of the first deadline or after it, although their labs were due to publish
at least 1.5 s before it. A saturated node now [postpones its deadline](bug-headers-late-on-saturated-hosts.md#fix).

Most flooders were never suspended, because [each node's free budget](../flooders.md#flooders-that-stayed-below-the-budget) was too large. With 37 of 112 nodes running `repeat_messages` on 6 cores, two rounds now took 16 and 17 s
and lost no update, against 14 to 15 s without a flood. An [event flood](../flooders.md#event-floods) now leads to a suspension too.

These are the sync times of the final code with 150 real nodes on 8 cores of a quiet machine, of which 49 attack, as in the first table. Four such networks ran side by side. The first run of each row but `frame` waited longest for the host.

| Adversary | Round 1, s | Round 2, s | Honest updates lost |
|---|---|---|---|
| None | 20.5, 17.8 | 13.9, 17.0 | 1 of 600 |
| `repeat_messages` | 37.6, 29.9, 29.3 | 20.6, 16.6, 16.3 | 0 of 606 |
| `event_flood` | 47.9, 31.9 | 37.3, 30.6 | 0 of 404 |
| `frame` | 47.5, 49.2 | 44.4, 42.0 | 0 of 404 |
| `fork_bomb` | 73.6, 39.3 | 37.0, 32.7 | 0 of 404 |

**Open.** No flood lost an update, but only `repeat_messages` comes near the targets of 30 s, and of a fifth above no flood in later rounds. One round under `fork_bomb` broke promise 4, which no test reproduces reliably.
The other three were not profiled on this machine. Most of their attackers' updates are still accepted in round 2, so they are not cut off. With about 50 nodes per core, one honest lab still did not publish in time.

`TestFloodOnSaturatedCoresBreaksNoPromise` now passes. The further tests are `TestCallerIsSuspendedOnlyBeyondTheLimitOfThreeMachines`, `TestNeighborWithALongChainIsReportedUnlessTheNodeIsBehind` and `TestOffendersAreSuspendedInLaterRounds`.

## The flood is not the cost

In profiles of 60 real nodes on 2 cores, an honest node spent under a tenth of its time on the input of these three adversaries. It spent the rest as in any round, but fetched up to 1.75 times the payload.
The simulator shows the same without a lack of CPU time. With 100 full nodes and `--scale 64`, one seed, round 2 takes:

| No fault | f nodes killed in round 1 | `event_flood` | `fork_bomb` | `frame` |
|---|---|---|---|---|
| 5.6 s | 6.8 s | 9.5 s | 10.5 s | 15.5 s |

A forger loses only the links on which it has forged, and does so at the peak. So each round has f holders that freeze then, and f half-delivered updates.
**Not built:** suspending a node everywhere on its neighbours' word. Faulty nodes could do that to 7% of the honest ones, and can freeze at the peak without forging.

[The latest run of 150 real nodes](../../docs/performance.md#floods) broke promise 4 in round 1 under `frame`, and did not finish that round under `fork_bomb`.
`TestLaterRoundWithForgersTakesAtMostAFifthLonger` is expected to fail.

## `fork_bomb` still breaks promise 4 on a slow host

Round 1 of 150 real nodes on 8 cores had taken 49 and 50 s with 2,000 events, and later 58 to over 90 s with up to 26,000.

**The long votes.** Verdicts count as progress only in the first half of the grace period. When the transfers took longer, the nodes measured a stall although verdicts still arrived. In a run that logged every own event, four nodes followed
bombs after about 6 s of stall, and cited them in their cuts. A quorum needs every honest cut, so every node had to fetch those bombs. That rule is not new. Two changes were tried in "Keep fork bombs out of the cuts while honest verdicts still arrive", and **both were removed again:**

1. **Before its cut, a node follows a costly event only for the time since the newest verdicts of f+1 creators.** Faulty creators alone cannot renew that time. But faulty nodes could then keep needed approvals unfollowed until the cut, and lose an honest update (`TestCostlyHonestEndorserIsFollowedBeforeTheCut`). Ending the rule at five sixths of the grace period passed that test, and was not run under load.
2. **An event with only registrations has no other-parents.** It had cited forkers that were still unknown, so the deadline events descended from 11 of their events. By itself this did not help: 77 and over 90 s. It also [lost updates on slow uplinks](bug-slow-uplinks-of-all-holders-lose-updates.md).

With a period of 1 minute, which halves the grace period, the vote fell from 36 to 15 s, and no cut descended from a bomb. That is one run each.

Cells give the sync time in seconds and the events. Bold runs broke promise 4. In the last four rows, four networks ran side by side with a period of 2 minutes, and lost no update if they finished.

| Runs | "Update the known issues, and fix a race in a test of the disk use" | Without the two changes | With them |
|---|---|---|---|
| In turn on a busy machine, period of 1 minute | | **68** (16,370) | 46 (7,946) |
| The same, 2 minutes | | 50 (5,513) | 38 (5,499) |
| The CPUs waited 5 s for the host | 43 (5,095) | 43 (4,267); 44 (5,840) | 43 (4,917) |
| 20 s | 50 (2,284) | 50 (5,927) | 50 (7,521); 60 (9,911) |
| 34 s | 48 (2,121) | 54 (7,750) | 57 (9,816); **60** (11,334) |
| 62 s | **Did not finish** | **Did not finish** | **64** (8,322); **69** (10,902) |

**Open.** The changes helped only where the vote was long. In two rows the runs with them were up to 10 s slower and had more events, which is unexplained.
The earlier code fails on a slow host too, but otherwise has 2,100 to 5,100 events. It also passes its deadline 1 to 2 s after the last publish, and the later code after 6 to 9 s.
One untested explanation: a carrier plants its bomb with its first event, which now carries a registration when the round opens, so nodes hold about 1,800 pending events before the labs publish.
A slow vote also still counts as a stall, so the nodes fetch bombs during it and may follow them.

## A slow round no longer counts as stalled

The wait for the first verdicts no longer lets a node follow a bomb, and an overloaded node credits the progress of its transfer and its vote. [That entry](../slow-or-stalled.md) has a deterministic reproducer and all runs.
Nine rounds of 150 real nodes under `fork_bomb` took 38 to 42 s, and three under `frame` 50 to 55 s, without a lost update.

**Open.** None of those runs met a host as slow as those on which the earlier code broke promise 4, and `frame` has only 5 s of margin. The target of 30 s is missed.

## Release 0.5.0 beside 0.4.0

Three alternating runs showed no general gain. One run of `repeat_messages` broke promise 4: 60 s after the deadline, seven nodes had no model and one had no decision.
Its three runs took 56 to 60 s, where a development build had taken 29 to 38 s on another day. That difference is not traced. `frame` is slower than in 0.4.0 in every run.
The CPUs waited 7, 19 and 2 s for the host in the runs of 0.5.0, and 151, 30 and 81 s in those of 0.4.0. The run with 151 s has seven of the eight updates that 0.4.0 lost, and both of its violations.

## The regression was the holders' plan

`perf` on 24 of the 150 nodes found a cost that 0.5.0 had added. Every poll in which any creator began or ceased to lag searched for substitutes again, two or three times, on the event loop. With 49 failing holders the searches run
to their limit. They took 13.5% of the samples under `repeat_messages`, and 4.5% under `frame`. The rest of the profile is flat: half of it is sockets, TLS and context switches, and a tenth handshakes. 0.4.0 was not profiled, so this may not be the whole difference.

A saturated node now plans at most once per half of its processing delay, with one search fewer. Those shares fell to 7.7 and 3.3%. Whole stripes and early attestations came at the same time, and their gains are not separated.
[Three runs of each flood](../../docs/performance.md#floods) took at most 43 s, and 0.5.0 up to 87 s. The machine's other load varied: the code before these changes took 53 s under `repeat_messages` and 40 s under `frame` in an earlier hour.
One further run under `frame`, with a period of 1 minute, `--trace`, debug logs and tests on the same cores, lost one update as `missing`.

| Attempt, with 100 nodes under `frame` on 4 cores, one pair of runs each | Result |
|---|---|
| Rarer steps of dispersal, and rarer announcements of chunks and results, under lag | 18% fewer control messages of dispersal, and no shorter round. Not kept |
| A timer slack of 12 instead of 2 ms | 12% less CPU time, and 31 instead of 34 s. Not kept: it would delay an idle node's timers, and changing it under load stops all threads, for as long as one is in an fsync |

**Open.** `frame` and `fork_bomb` have 17 s of margin on this host, and no slower one was tried. Under `fork_bomb`, the scans of pending events take 12%. In a stalled round a node also opens about four links per second.
