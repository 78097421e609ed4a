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

## What is left

- **The links are not full at 600.** The median node receives 0.74 GB in about 9 s, two thirds of its rate. That is 2 s, and the whole miss. The cause is not traced.
  The same day in round 1, on another ring, took 9.6 s, and 6.7 s for the median node's pieces. That variant was not run before the changes.
- **A lab that withholds or dies costs a timeout until its backoff starts.** With four fragments at 45, the first two rounds take 10.3 and 10.1 s, and the third 7.2 s.
  The round cannot end before the closing, plus `straggler_timeout`, plus four disseminations, which is about 7 s at 600.
  Refusing sooner was rejected without a measurement: a lab that restarts at the closing, or whose first receivers are faulty, looks the same for that long.
  Faulty labs that take turns can still impose the timeout on every round.
- **Not run:** the steady day, 30% frozen at the peak, one update at 150, and further seeds.
