# Any f+1 holders, and the transfer at 45 full nodes

**Problem.** With f adjacent faulty holders, 45 full nodes took over 60 s. The 31 correct ones need 15/31 of the bytes each, which is 36 s at 1 Gbit/s.
Times are simulated sync times (p99) in seconds, one run each. A **quarter** run has 150 labs and links of 250 Mbit/s, which keeps the transfer times.

## What each change gained

| Change | Case, a quarter | Before | After |
|---|---|---|---|
| Any f+1 holders are enough on a fixed ring | `sync/censor`: the last endorsement; the sync time | 46.4; 60.7 | 40.6; 58.7 |
| | The busiest node's bytes, in updates | 89 | 77 |
| | `transfer/freeze`, whose failures are not adjacent | 50.8 | 50.3 |
| The progress reports of a holder that f+1 neighbours report as failed do not count | `sync/censor` | 58.7 | 45.9 |

**The majority of the first k ranks** protected a sampled audit, and confined substitutes to the first 2f+1. The checks are now exact, so one correct endorser suffices, and substitutes can come from the whole ring.

**The wrong guess** was that the load is all. The first change gained only 2 s, because the round then waited 14 s for the censors' own updates. They fetched those from each other,
and reported that as progress to correct nodes that had never requested anything from them.

## True size, and the floor

| Scenario | Floor of the transfer | Last endorsement | Sync time |
|---|---|---|---|
| `sync/ordinary-day`, round 1 | 22.5 | 23.8 | 28.0 |
| `transfer/freeze` | 34.5 | 41.1 | 47.7 |
| `sync/censor` | 35.6 | 42.7 | 48.4 |
| `sync/slow-serve` | 35.6 | 44.5 | 48.9 |
| `sync/wrong-results` | 35.6, in two phases | 27.1; the last attestation at 58.0 | 59.5 |

The vote takes 0.8 s more, and the light nodes' aggregates at least 2.35 s, or 3 s through 31 uplinks. So the ordinary day cannot go much below 26 s without fewer bytes.
In its trace all links are full from half a second before the median publish until the end.

- A withheld update's timeout began only once the links were idle. A variant of the [rule that now runs it during the transfer](../docs/internals/protocol.md#waiting-for-updates) took the day from 30.0 to 28.7 s by itself.
- After a freeze, holders pass on the incomplete updates of the frozen labs. That is progress, and restarts their timeouts: 5 s in a quarter run. At true size the cut follows the last endorsement by 1.4 s.
- With wrong results the median node fetches 412 updates' worth, where 290 suffice. That is not traced.

## Spare pieces

They now start only where the balanced substitutes would be late. A tenfold model on 150 labs and 16 full nodes still needs them, scaled as 40M parameters on links of 100 Mbit/s.
Without them, f holders that froze 5 s before the deadline cost no update. But the last endorsement came 2.5 s before the end of the grace period, and the model 10 s too late for promise 4, so they stay.
With two fragments that network needs none, and its busiest holder receives 10.5 times the bytes of the small model.

## Labs relieve slow holders

That rule stays. Without it, 10 full nodes with uplinks of 5 Mbit/s took 120 and 140 s instead of 97 and 77 s, and lost 7 of 40 updates in the second round.
