# The fetch rule

**Problem.** Release 0.2.0 answered a slow or missing holder with ten timer heuristics in one object, outside the simulator. When 30% of 45 full
nodes froze just after the labs had published, it accepted 74% of the honest updates. One slow node held most rounds for the whole grace period.

Figures here are simulated at true size with 45 full nodes at three sites, one seed each, unless they say otherwise. Times count from the last
publish. Those marked * come from an earlier harness that ended at the attestations, about 0.8 s before the model. `docs/performance.md` has the real runs.

## The plan, and two departures from it

The plan was one rule without any detection: fetch the sure stripes, and then, instead of idling, the unendorsed piece in whose stripe the node ranks best.
A coarse model of it, without a neighbour graph or uplinks, ended 3 to 9 s above the lower bound. The rule is kept as the safety net, which nothing
can evade. Two things were added, by reasoning before the first run:

1. **Held stripes go update by update, and include those of lagging creators.** An approval needs all home pieces of an update, so a node that fetched
   stripe by stripe could judge nothing until its last stripe. Before closing there are no endorsements, so some measure of a holder's progress was needed
   anyway. The same measure after closing lets the next holders start before the first group ends. It counts pieces, not updates: a node that holds 20 stripes
   completes updates at half the rate, and would otherwise make its successors step in too.
2. **A piece counts as unendorsed only 1.5 s after the node's own verdict.** When labs publish early, all keys arrive at once and everything is unendorsed for
   the seconds that the audit takes. With the delay such a round moves 33.5% of the published bytes.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| A neighbour's own payload has its own window | A third of the labs drip* | 46.7 s | 26.9 s |
| | A third withhold* | 37.9 s | 22.1 s |
| The sure pieces of an update are audited together, so that they share a bitmap | Gossip per node, no faults* | 3.6 MB | 1.9 MB |
| 12 near links per side instead of 8, with a bound on the ranks that step in | No faults* | 31.9 s, 3.77 GB | 28.9 s, 3.30 GB |
| The same, with a credit ratio of 8 instead of 2 | f adjacent nodes only fetch* | 302 of 586 accepted | all |
| Neighbours in debt share 65% and at least 5% of the link, not 80% and 10% | The cut in that case; the grace period ends at 66 s* | 64.0 s | 58.4 s |
| All windows together are bounded, and first copies belong to their group | 60 labs on 16 Mbit/s links, a third of the need | 0 of 60 accepted | 13 |

The first two changes were made together with the new credit ratio, and affect different cases. Neither change of the last row helped alone.

## Wrong guesses

- **The debt rule slows distant nodes.** Nodes 250 ms away reached 80% of their link rate, and whoever is behind has nothing to give. Raising the credit ratio from 2 to 8 gained
  nothing (30.3 s, then 31.9 s*). More links did: a connection carries 2.5 MB per round trip. With them, turning the rule off gains 0.1 s.
- **A lab's further copies should wait for the holders' backlog,** because they ignore the order of updates. That saved no update on overloaded links, and with f adjacent
  censors it delayed the decision by about 4 s; with nodes that only fetch it lost 42 updates. It was reverted. The report had hidden that loss: a round that closed early
  made every rejected update count as late.
- **An update that is missing for 1 s on an idle link is withheld.** In a round without faults one node signed `unavailable` for two honest updates, which were on their way
  through a slow neighbour. Chunks that a reliable holder offers no longer count. A timeout also stays unsigned until the cut waits for nothing else, because f faulty
  refusals and one mistaken one make every node stop waiting.

## Tried without enough gain

| Variant, no faults* | Time | Cost |
|---|---|---|
| As built | 28.8 s | A light node sends 16 MB |
| Queueing target of 100 ms or 350 ms, not 200 ms | 28.8 s; 29.1 and 29.5 s | |
| Light nodes supply every neighbour | 28.3 s | A light node sends 46 MB, and up to 74 MB |

One group of updates instead of two gains 0.4 to 0.6 s. Two stayed, so that overloaded links still complete some updates. Preferring the least used source, and 14 mesh links, were within the noise.

The bytes take 25.1 s, the start 0.4 s, and five disseminations across three sites over 2 s. The last chunks spread in about one more second.

## Not built

- **A weighted fair queue at the sender.** A queue forms there only if the sender knows that its uplink is full. Writes complete into kernel buffers, and acknowledgements can be
  sent early. So the debt rule uses the configured link rate. On links far below it, the rule does nothing, and neighbours get TCP's equal shares.
- **Shortage reports and referrals,** by which a lab dialed a starving holder. Any neighbour of the lab now relays instead, which also serves a lab that cannot dial that holder.

## Links far below `link_mbit`

Groups and windows followed the nominal rate. On slower links the round was one group, so every lab's first copies went first and no update was completed. A node now measures its rate.

| 60 labs, full nodes at 16 Mbit/s | Accepted per round, before | After |
|---|---|---|
| 45 full nodes, `link_mbit = 100` | 1, 1, 1, 1 | 8, 7, 7, 7 |
| 15 full nodes, `link_mbit = 100` | 2, 1, 1 | 9, 12, 10 |
| 15 full nodes, `link_mbit = 1000` | 0, 0, 0 | 9, 12, 12 |

With the right `link_mbit`, the old code accepted 7 and 11 to 12. These variants lost:

- **Twice the measured rate,** to leave the windows room. Groups were too large, and one lab of 60 had no turn in 8 rounds.
- **Intervals of 1.5 s, or from chunk to chunk.** Chunks that were requested together arrive together, and a first round accepted nothing.
- **A holder timeout that grows with a chunk's transfer time** gained nothing.

## Dripping

With 4 of 13 full nodes dripping, a real round had taken 36 s. When all labs publish early, the round waited three upload times at 2% of `link_mbit`, which on 100 Mbit/s links is the whole
grace period. The slowest supported uplink is now 20 Mbit/s. The adversary had hidden this: it kept its schedule, and so only withheld from its second round on.

On real processes with 10M parameters and 100 Mbit/s (tmpfs, `GOMAXPROCS=1`, alternating runs), such a round took 46.0, 38.3 and 25.9 s before, and 6.8, 6.9 and 6.9 s after. Without dripping it takes 3 s.

At true size three upload times are still 19 s. Honest labs at 20 Mbit/s need up to 17 s of them when f nodes are faulty: with two upload times, a round lost up to six honest updates more.
So the wait ends early only for an update below a quarter of that rate. That takes `drip` from 20 s to 7 s, against 2 s without it. **A lab that uploads at 7 Mbit/s still holds an early round for 18 s.**
It could hold it until the deadline by publishing later. With f slow servers among 13, the rule raised the losses of 20 Mbit/s labs from 11 to 17 of 288 updates. They were 19 before all these changes, and are 12 after.

## The tail of an ordinary day

A simulation of 600 full nodes takes 14 minutes and 17 GB. The stand-in has 200 labs, all of them full nodes, with the timers of 600 and 62 security bits, so that the depth is 39 too.

| Change | Sync time | Other effect |
|---|---|---|
| None | 9.26 s | 1,047 MB and 2,048 events at the median node |
| A: send the verdicts when the held stripes are complete | 9.03 s | |
| B: refuse a withheld update before the others are resolved | 9.01 s | Dropped: one mistaken refusal would be enough to dispute an update |
| C: count the holder timeout from the last held piece, not the sure ones | 9.58 s | 826 MB |
| A, B and C | 8.57 s | 813 MB |
| And E: a node that is far behind at its cut leaves its link to the results | 8.09 s | |
| A to E, and no repeated request for a result while chunks arrive | 8.03 s | 26 instead of 34 MB of results at slow nodes |
| A to E, and progress notes are compared with pieces, not whole updates | 7.80 s | |
| All but B | 7.91 s | 805 MB, 1,938 events. A second seed went from 9.25 to 7.85 s |
| With f wrong attesters: start at the first conflicting attestation | 18.3 to 16.9 s | Nothing, unless the ranks also widen from then on |

The stand-in missed three things that the true sizes showed:

- **At 600 the home stripe is a fifth of a node's bytes,** and counting it made slow nodes look fast. Without it the ordinary day went from 14.2 to 13.8 s.
- **Nodes disagree on a holder near two-thirds of their speed.** Its stripe then lacks one whole holder. Completing at the cut every stripe of which an eighth is stored, with E limited to nodes
  that lack a quarter, gave 12.9 s for 0.1 GB more. On the fixed ring of 45 that delayed the full nodes by 2 s, so it applies only to drawn rings.
- **At 150 an honest update was refused** while its last stripe waited for the busiest holders. It was accepted, but in a second wave: 28.7 s instead of 26.1 s. Such a timeout now waits until no update is being resolved.

**Together these changes lose at 600: 12.9 s against 12.3 s before them, in one seed.** The stand-in's gain does not carry over. The likely cause is C, because the early
substitutes that it removes had covered for that holder. We did not run 600 without it.

At 600 the busiest holders are done 2 s before the cut, and the model follows the decision by 1.3 s. Both point to that one holder. Next: let a node that has measured a slow link say so, so that all replace it alike.

Verdict batches of 1.85 s instead of 1 s saved 12% of the events and cost 1.25 s, because every timeout grows with them. One group instead of two at 45 full nodes still gains only 0.3 s.
Simulating the real runs' 4 cores instead of 8 moved `spread` and `sync/censor` by under 1 s, so that is not why the real `sync/censor` is slower.

## Real runs against the targets

| Case | Target | Full nodes | Light nodes, five per core |
|---|---|---|---|
| No faults | 28 s | **30.5 s** | **36.3 s** |
| An ordinary day | 33 s | 30.0 s | 33.0 s |
| 30% frozen | 50 s | 48.8 s | **51.5 s** |
| Publishing spread over 60 s | 7 s | 6.1 s | **11.5 s** |

The first target came from 0.2.0's 27 s at one site; 0.2.0 was not run at three. The simulator should be within 15% of the real time. For full nodes it is, except in
`spread` (18% faster) and `sync/censor` (16%).

The run of the ordinary day failed, and only its third round is usable. It started while the light nodes of the previous scenario still ran, and both had the same
seed and genesis, hence the same keys and network id. The nodes detected two processes per key: 9 exited, and 83 abstained through round 2. Start a multi-host run only after the
last one has ended on all hosts.

## Size

The rule did not make the code smaller. Package `payload` had 3,646 lines. `dispersal`, `chunkstore` and `update` have 3,240 with sealing, checksums, drawn rings and the publish advice,
and `aggregation` and `fetch`, which also took over the node's model worker, have 2,180.

## Other seeds of the short scenarios

One real run of `short/freeze-at-peak` lost a light lab's update on a loaded machine. The simulator lost one in 20 of 300 seeds, although the file's own seed passed. The tests now run 20 further seeds of each file.

| Change | `freeze-at-peak`, failed seeds | `ordinary-day` |
|---|---|---|
| None | 20 of 300 | 0 of 100 |
| A slowest uplink of a fifth of the link rate, with the rate measurement | 0 of 1,000 | 15 of 100 |
| And a lab waits until most neighbours have opened the round. Dropped: it delays an isolated lab | | 0 of 600 |
| Instead, unsent chunks are assigned again when a neighbour opens the round | | 0 of 600 |

A lab that published as the round opened had assigned all chunks to the first neighbour that answered, however slow that was.

**Outage or overload.** A rate that was measured across an outage left so few windows that dripping holders could fill them. Discarding intervals with 1.5 s without a chunk fixed that, and left
a link at a sixtieth of its nominal rate with 3 of 60 updates in its first round. Discarding sparse intervals left none, and lowering the rate in steps 8. Counting control messages as signs of a live link passes both tests.

**Without change C** of the tail, the simulated ordinary day at 600 takes 12.2 s instead of 13.1 s, for 1.41 instead of 1.27 GB at the median. Both runs had a deadline delay of 0.2 s. C is removed.

The scaled runs of `borderline`, `cut-off`, `censor` and `overload` in `docs/performance.md` are of 98c9377 with that delay and the reassignment.
