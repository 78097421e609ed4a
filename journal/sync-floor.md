# Sync time against its floor, after the exact audit

**Problem.** Protocol version 5 took 9.07 s on the ordinary day at 600 full nodes, where the floor is 4.2 s and the target 7 s. At 45 it had slowed from 27.5 to 29.8 s.
With four fragments the targets are 5, 6 and 7.5 s at 600, 150 and 45.

All times are simulated, with CPU time charged, and each is **one seed**. Every run accepted all timely honest updates.

## What each change gained

One run at 600 full nodes takes 10 to 20 minutes, so the single changes were measured on a smaller copy: 200 full nodes, 12M parameters and 250 Mbit/s, with the same share of dead and slow nodes.
Each row adds to the one above.

| Change | One update; three labs withhold | Four fragments; none withholds |
|---|---|---|
| Before | 8.39 s | 4.75 s |
| A drawn ring has no audit stripe of its own | **8.65 s** | 4.39 s |
| Holders that gossip has lost lag from the opening | 8.67 s | 3.77 s |
| No verdict waits for other labs, and an unseen update's timeout runs during the transfer. This run also had no false refusals | 7.51 s | Not run |

**The audit stripe is not needed.** It gave the statistical audit a stable sample. An exact audit approves by any pieces, so a node now approves by its primary ones. That saves 0.14 GB of 0.88 GB at 600.
By itself it made the day with withholders *slower*. The audit stripe had the highest priority, so a withheld update starved at once. Without it, the update counted as queued behind the others, and its timeout started
only after the whole transfer. The fixed ring always had that delay, which probably explains the slower day at 45.

**An update that no holder has** now uses up its timeout behind the backlog, because its first copies would precede that. It stalls when the backlog ends. A key that comes with the others does not restart its timeout.

**Approvals are redundant, and stay.** Enough endorsements include an honest audit of the header. But an approval now shares the event of the last endorsement and delays nothing, and removing it would change the voting rule.
Their batch did have a use: it resolved all updates of an overloaded round together ([what replaced that](bugs/bug-last-updates-prolong-an-overloaded-round.md)).

## The timeline at 600 full nodes

Cells give the median node and the 99th percentile, in seconds after the last publish.

| Step | Before | Now | Four fragments | Floor of the step |
|---|---|---|---|---|
| Closing | 1.9; 2.0 | 1.9; 2.0 | 2.0; 2.2 | The scenario's labs publish 1.7 s before the deadline, and one dissemination takes 0.3 s |
| Active pieces audited | 6.0; 7.8 | 6.4; 6.8 | 2.8; 3.2 | The busiest nodes' 0.91 GB end at 4.8 s. With fragments, the keys arrive at about 2.6 s |
| Cut | 7.5; 7.8 | 7.2; 7.3 | 3.3; 3.5 | One dissemination later |
| Table and results held | 8.5; 9.0 | 8.0; 8.4 | 4.0; 4.2 | One dissemination, and a request for each result |
| Decision | 8.5; 8.5 | 8.1; 8.2 | 4.4; 4.5 | Three disseminations after the cut |
| Model | 8.9; 9.1 | 8.4; **8.5** | 4.4; **4.5** | |

At 45 full nodes the ordinary day takes 28.7 s. Its transfer of 3.3 GB ends at 24.6 s with full links, and the light nodes finish 2 s after the full ones.
Four fragments take 6.07 s at 150 without withholders, where the transfer still ends 3 s after the closing.

## What the nodes waited for

**The guess that the links carry two thirds of their rate was wrong.** A trace of each node's requests, offers and bytes at every poll showed full downlinks from 2.3 s after labs began to publish until the node was done.
The 8.5 s at 600 were:

| Part | Seconds | Cause |
|---|---|---|
| From the start of the publishes to full links, less the 3 s until the last publish | 1.7 - 3 | The first labs publish at 0.6 s. A header takes 0.2 s, and each of two or three hops an announcement, a request and the data |
| The busiest holders' bytes | 7.9 | Five nodes had 7 stripes, and the mean was 5.2 |
| From their last byte to the cut | 0.6 | The audit, a batch and a dissemination |
| From the cut to the last model | 1.3 | The vote, and results that all nodes requested from the first few announcers |

Each change exposed the next wait. The copy has 200 full nodes with true sizes and rates. Cells are one seed, and a row adds to those above it.

| Change | Case | Before | After |
|---|---|---|---|
| [Substitutes by negotiated congestion](even-substitutes.md#negotiated-congestion) | Draws in which a node of 600 has 7 stripes | 17% | 0 of 100 |
| A withholder's own approval no longer restarts its timeout | The copy | 7.09 | 6.35 |
| Batches of 10 ms instead of 50 ms without a backlog | The copy | 6.35 | 6.08 |
| These three | 600 | 8.49 | 7.91 |
| A queueing target of 100 ms instead of 200 ms, which leaves more to distant nodes | The copy's last download, with 80 ms | | 0.2 s sooner |
| That, and a substitute replaces the sources of stripes that it no longer needs. Some had two sources for a whole stripe | 600 | 7.91 | 7.78 |
| A first window of 2 chunks for results, not 6 | The copy; the chunks that the busiest node served | 6.05; 609 | 5.84; 293 |
| A light node's windows are bounded by its share of each capacity, and it dials no other node while the uplinks are full. Each alone gained under 0.25 s | 45, round 1 | 27.94 | 27.43 |
| A gossip link that returns is reported again. Distant nodes had counted as lost for all of round 1 | 45, round 1 | 27.43 | 27.30 |
| First windows of 5 segments for holders, not 2 | 10 full nodes with 0.1% loss, mean of four seeds | 8.35 | 7.99 |
| The other pieces of a starving update are endorsed after 0.5 s, and at once | One `withhold_piece` lab among 40 full nodes, mean of four seeds | 8.33 | 7.71 |
| A full node keeps a working holder of every stripe as a neighbour | 600, seed 2; the later run also has holders planned by speed | 8.65 | 7.25 |

The 0.5 s for a starving update went back to 1 s. It gained only 0.2 s against a withheld piece, and slowed round 1 of `sync/8b-cooperative` by 0.2 s or more on four of ten seeds, the worst from 14.3 to 15.3 s.

In the last case one chunk reached no holder until the timeout. The likely cause is that evenly spaced neighbours form a lattice, so a lab and its relay had the same two dead holders.

### What lost

- **Pushing first copies** to the idle holders among a node's neighbours (fc307abc) filled the links 0.15 to 0.2 s sooner, and took 600 to 7.15 s. But with f slow servers among 15 full nodes the decision took 58 s instead of 53 s,
  in the mean of six seeds. Under packet loss it cost 0.3 s, because pushed segments do not open the request windows. It is removed.
- **First windows that fill half of the pool** gain 0.9 s among 10 full nodes with packet loss. They queue 20 segments at a holder with a slow uplink, whose round then took 16 s instead of 10 s.
- **A smaller pool for nodes with fewer stripes,** to leave the uplinks to the busiest, delayed the copy by 0.13 s. A larger pool for all changed nothing.
- **A first send window of eight times the size** gains 0.14 s, in a node's first upload only. It was not kept, because the small one protects a slow uplink.
- **Bounding a full node's requests for results by its share of the aggregate** gained nothing over the small first window.
- **Announcing a chunk when it is requested** would hide one round trip per hop. It was not built: a faulty lab could then make honest holders miss their timeouts.
- **Forwarding segments of an incomplete chunk** has nothing to gain here, since a chunk is one or two segments.

## Results

Simulated at d68f00e4. Every run accepted all timely honest updates.

| Case | Seeds 1, 2, 3 | Target |
|---|---|---|
| The ordinary day at 600 | **7.36, 7.25, 7.27** | 7 |
| At 150 | **21.15, 21.73, 21.27** | 18 |
| At 45, round 1 | **27.33, 27.28, 28.16** | 26 |
| The steady day at 600 | 6.66 | |
| Four fragments at 600, without withholders | 3.89 | 5 |
| At 150, without withholders | 5.23, 5.25, 5.50 | 6 |
| At 45, round 3. Rounds 1 and 2 wait for the withholders, and take 9.75 to 9.92 s | 6.96, 7.04, 6.95 | 7.5 |
| 1B parameters in eight fragments at 600 | 8.50 | 10 |

## What is left

- **At 600 the busiest holders' links are full from 1.6 s to their last byte.** Six stripes take 6.7 s, and the mean of 5.2 allows no fewer, since a result needs whole stripes. With the start, one dissemination and the vote, that is
  about 6.8 s after the last publish. The floor of 4.2 s assumes that no holder fails. Each failure among a stripe's first 36 holders adds 3 to 5.
- **At 150 the target of 18 s is below the bytes.** 17 stripes take 19.0 s, and the mean is 16.0. A light node's link then needs 1.65 s for the aggregate.
  The busiest node also receives 0.2 GB beyond its 17 stripes, which is not traced.
- **At 45 the pieces take 26.0 s from the first publish, and the aggregate 2.35 s of all uplinks.** Overlapping the two gains little, because the uplinks are about as full as the downlinks. Light nodes would have to send second copies.
- **Ten times the unsplit model still costs the busiest holder 17.4 times the bytes** ([spare pieces](upload-window.md#spare-pieces)). If substitutes cannot fetch within the grace period, f+1 endorsements after f failures need 2f+1 copies in advance.
- **A lab that withholds or dies costs a timeout until its backoff starts.** With four fragments at 45, the first two rounds take 10.3 and 10.1 s, and the third 7.2 s.
  The round cannot end before the closing, plus `straggler_timeout`, plus four disseminations, which is about 7 s at 600.
  Refusing sooner was rejected without a measurement: a lab that restarts at the closing, or whose first receivers are faulty, looks the same for that long.
  Faulty labs that take turns can still impose the timeout on every round.
