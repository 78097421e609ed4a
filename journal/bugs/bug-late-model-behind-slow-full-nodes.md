# The model is over 60 s late behind slow full nodes

Status: specified as a limit in [the guarantees](../../docs/guarantees.md#overload)

**Found by** the history checker, once it timed the model.

**How it showed.** 30 labs have 10M parameters, 4 or 10 full nodes at 3.5 Mbit/s and a period of 10 minutes, and f full nodes fail before the deadline.
Every update is accepted and the decision is timely, but the last node holds the model 65 to 123 s after the deadline. This is simulated.

**Cause,** from the rates. Only full nodes serve the aggregate, and it does not exist before the closing. Three uplinks of 3.5 Mbit/s carry 79 MB in 60 s,
which is less than 26 copies of even an update of 3.9 MB. A longer period does not help.
Also, all first requests were overdue after 1 s, and their repetitions lengthened the queues: about 30% of the delivered chunks were duplicates.

One aggregate of 5.2 MB for each light node, over the sum of the full nodes' uplinks, gives these lower bounds. Only the first three exclude a fix by scheduling.

| Case | Light nodes | Uplinks in Mbit/s | Lower bound |
|---|---|---|---|
| 4 full nodes, one failed | 26 | 3 × 3.5 | 103 s |
| Delivery seed 42 | 22 | 4 × 2.71 | 84 s |
| Seed 50 | 17 | 4 × 2.19 | 81 s |
| Seed 26 | 15 | 4 × 2.97 | 53 s |
| Seed 52 | 28 | 7 × 3.65 | 46 s |
| Seed 53 | 23 | 10 × 3.44 | 28 s |
| Seed 40 | 19 | 10 × 3.02 | 26 s |
| Seed 45 | 17 | 13 × 3.13 | 17 s |

**Failed attempt.** Twice the extra peers and four times the extra calls left the case of 10 full nodes at 65 s. With four full nodes no schedule meets the bound unless light nodes serve each other, and they may be behind NAT.

**Partial fix.** The least timeout is now the time in which the declared capacities answer all light nodes' first requests, up to 10 s. If that exceeds 1 s, a light node starts with one chunk per source.
The last model takes 48 s instead of 60 with 10 full nodes, and 41 s instead of 62 in delivery seed 45. Of the delivery seeds 9 to 95, 10 instead of 15 have a late model, after up to 117 s instead of 150.
On such links, a request to a frozen source is repeated after up to 3.3 s instead of 0.33 s. Links that are slower than declared gain nothing.

**Tests.** `TestModelIsTimelyInDeliverySeed45`. `TestHoldersThatFailBeforeTheDeadlineOfALongPeriodCostNoUpdate` allows the model to be late by the lower bound at 4 full nodes, and no other violation.
